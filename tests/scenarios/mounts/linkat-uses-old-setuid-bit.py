"""A non-owner's `linkat` through a descriptor obeys `fs.protected_hardlinks` with the mode that another node has just set.

--control changes the mode on the node that has the descriptor.
"""

import os
import sys
import time
from pathlib import Path

from fixture.files import try_call, write_file
from fixture.isolation import SKIPPED, run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import start_child

USER_ID = 7001
ANNOUNCEMENT_DELAY = 5


def link_descriptor(descriptor: int, target: Path) -> str:
    return try_call(
        os.link, f"/proc/self/fd/{descriptor}", target, src_dir_fd=descriptor, follow_symlinks=True
    )


def run_case(
    local: Path, changing_mount: Path, old_mode: int, new_mode: int, flags: int, expected: str
) -> bool:
    name = f"file-{old_mode:o}-{flags:o}"
    write_file(changing_mount / name, b"data")
    os.chmod(changing_mount / name, old_mode)
    descriptor = os.open(local / name, flags)
    os.chmod(changing_mount / name, new_mode)
    actual = start_child(lambda: link_descriptor(descriptor, local / f"{name}.link"), uid=USER_ID)()
    print(f"mode {old_mode:o} to {new_mode:o}, {flags=:o}: expected: {expected}")
    print(f"mode {old_mode:o} to {new_mode:o}, {flags=:o}: actual: {actual}")
    return actual != expected


def run_write_case(local: Path, changing_mount: Path) -> bool:
    """A write by another user clears the bit."""
    write_file(changing_mount / "written", b"data")
    os.chmod(changing_mount / "written", 0o4666)
    descriptor = os.open(local / "written", os.O_RDONLY)
    start_child(lambda: os.write(os.open(changing_mount / "written", os.O_RDWR), b"new"), uid=USER_ID)()
    time.sleep(ANNOUNCEMENT_DELAY)
    actual = start_child(lambda: link_descriptor(descriptor, local / "written.link"), uid=USER_ID)()
    print(f"write: expected: ok\nwrite: actual: {actual}")
    return actual != "ok"


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    first, second = start_small_cluster(binary, directory, mount_count=2).mounts
    first.chmod(0o777)
    cases = [
        (0o4666, 0o666, os.O_RDONLY, "ok"),
        (0o666, 0o4666, os.O_RDONLY, "EPERM"),
        (0o676, 0o2676, os.O_PATH, "EPERM"),
    ]
    changing_mount = first if is_control else second
    return any(
        [*(run_case(first, changing_mount, *case) for case in cases), run_write_case(first, changing_mount)]
    )


if Path("/proc/sys/fs/protected_hardlinks").read_text().strip() == "0":
    sys.exit(SKIPPED)
run_scenario(run_test, timeout=100, uses_tmpfs=True)
