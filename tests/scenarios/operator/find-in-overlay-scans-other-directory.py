"""`logmerge find` of a directory in an overlay prints that directory's files, or fails.

The overlay's lower layer and mount point are in a logmerge mount. It passes the status xattr through, but numbers its directories with
its own counter, and the command takes that number for an inode. --control names the lower directory instead.
"""

import os
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.processes import require, run_command


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_servers_and_stores(binary, directory, mount_count=0)
    mount_point = cluster.start_mount(0)
    other, lower, merged = (mount_point / name for name in ("other", "image", "job"))
    upper, work = directory / "upper", directory / "work"
    for path in (other, lower / "data", merged, upper, work):
        path.mkdir(parents=True)
    (other / "unrelated").touch()
    (lower / "data/sample").touch()
    run_command(
        "mount",
        "-t",
        "overlay",
        "overlay",
        "-o",
        f"lowerdir={lower},upperdir={upper},workdir={work},xino=off",
        merged,
    )
    # Each directory that the overlay creates or looks up advances its counter.
    counter = 0
    while counter < other.stat().st_ino - 1:
        (merged / "temporary").mkdir()
        counter = (merged / "temporary").stat().st_ino
        (merged / "temporary").rmdir()
    require((merged / "data").stat().st_ino == other.stat().st_ino, "the inode numbers differ")

    path = (lower if is_control else merged) / "data"
    exit_status, output = cluster.run_admin("find", path, "--type", "f")
    print("quota set:", cluster.run_admin("quota", "set", "--path", path, "--inodes", 0))
    print(f"expected: an error, or {path}/{os.listdir(path)[0]}")
    print(f"actual: {exit_status=}, {output=}")
    return exit_status == 0 and output != f"{path}/sample"


run_scenario(run_test, uses_tmpfs=True)
