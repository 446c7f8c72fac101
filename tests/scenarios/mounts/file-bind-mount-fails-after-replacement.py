"""A bind mount of a file stays readable after `sed -i` has replaced the original, as `docker run --volume FILE:FILE` needs.

--control keeps the original on a tmpfs.
"""

import time
from pathlib import Path

from fixture.files import try_call
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import require, run_command


def run_case(name: str, source_directory: Path, editing_directory: Path, target: Path) -> bool:
    (source_directory / f"{name}.conf").write_text("old")
    target.touch()
    run_command("mount", "--bind", source_directory / f"{name}.conf", target)
    require(target.read_text() == "old", "the bind mount is unreadable")
    run_command("sed", "-i", "s/old/new/", editing_directory / f"{name}.conf")
    time.sleep(1)
    contents = try_call(target.read_text)
    print(f"{name}: expected: old")
    print(f"{name}: actual: {contents}")
    return contents != "old"


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    first, second = (
        [directory] * 2 if is_control else start_small_cluster(binary, directory, mount_count=2).mounts
    )
    cases = [("same-node", first), ("other-node", second)]
    return any(
        [run_case(name, first, editing_directory, directory / name) for name, editing_directory in cases]
    )


run_scenario(run_test, timeout=100, uses_tmpfs=True)
