"""After root's `umount`, the mount's process must not block the next command. Usage: SCRIPT LOGMERGE_BINARY [--control]

`umount -R` removes a mount and then the file system that holds its mount point.
With --control `logmerge umount` removes the mount first.
"""

import subprocess
from pathlib import Path

from fixture.cluster import is_mount_point
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import require, run_command, run_shell, wait_until

ROUND_COUNT = 10


def main(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_small_cluster(binary, directory, mount_count=1)
    errors = []
    for index in range(ROUND_COUNT):
        parent = directory / f"parent-{index}"
        run_command("mount", "--mkdir", "-t", "tmpfs", "tmpfs", parent)
        mount_point = parent / "shared"
        mount_point.mkdir()
        subprocess.Popen(cluster.build_command("mount", "mount", mount_point), stderr=subprocess.DEVNULL)
        require(wait_until(lambda path=mount_point: is_mount_point(path), 30), "the mount did not appear")
        (mount_point / "file").write_text("contents")
        if is_control:
            cluster.check_command("umount", mount_point)
        exit_status, output = run_shell(f"umount -R {parent}")
        if exit_status or is_mount_point(parent):
            errors.append(output)
    print(f"expected: no error\nactual: {len(errors)} of {ROUND_COUNT} failed {errors[:1]}")
    return bool(errors)


run_scenario(main)
