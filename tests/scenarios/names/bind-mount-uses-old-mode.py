"""After another node's chmod, `access` of a file must use the new mode if only a bind mount of a subdirectory remains.

Usage: SCRIPT LOGMERGE_BINARY [--control]
No path then reaches the mount's root, and reads of the ACL make the kernel discard attributes. --control keeps the original mount.
"""

import os
import signal
from pathlib import Path

from fixture.files import get_result, write_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import run_command, start_child, start_process

ROUND_COUNT, UID = 100, 47001


def read_acl_repeatedly(path: Path) -> None:
    while True:
        get_result(os.getxattr, path, "system.posix_acl_access")


def count_wrong_results(local: Path, remote: Path) -> int:
    reader_ids = [start_process(read_acl_repeatedly, local) for _ in range(4)]
    wrong_count = 0
    for mode in [0, 0o600] * ROUND_COUNT:
        os.chmod(remote, mode)
        wrong_count += os.access(local, os.R_OK) != bool(mode)
    for reader_id in reader_ids:
        os.kill(reader_id, signal.SIGKILL)
    return wrong_count


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_small_cluster(binary, directory, 2)
    (local, remote), bind_point = cluster.mounts, directory / "bind"
    (remote / "job").mkdir()
    write_file(remote / "job/file")
    os.chown(remote / "job/file", UID, UID)
    run_command("mount", "--mkdir", "--bind", local / "job", bind_point)
    if not is_control:
        run_command("umount", local)
    wrong_count = start_child(lambda: count_wrong_results(bind_point / "file", remote / "job/file"), UID)()
    failure_count = len(cluster.find_log_lines("permission refresh failed"))
    print(f"expected: wrong_count=0, failure_count=0\nactual:   {wrong_count=}, {failure_count=}")
    return wrong_count + failure_count > 0


run_scenario(run_test, timeout=120)
