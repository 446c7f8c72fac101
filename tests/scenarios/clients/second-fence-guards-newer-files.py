"""After a second fence that lost no change, the first one's guard refuses to overwrite a file that is newer than the first.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the mount does not read that file.
"""

import fcntl
import os

from fixture.fences import fence_first_mount
from fixture.files import get_result, write_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import require, run_command, wait_until


def run_test(binary, directory, is_control):
    cluster = start_small_cluster(binary, directory, 2, settings=["commit_interval=1h", "lease=3s"])
    local, remote = cluster.mounts
    write_synced_file(remote / "older", b"synced")
    run_command("setsid", "--wait", "touch", local / "lost")
    fence_first_mount(cluster, lambda: os.listdir(remote))
    write_synced_file(remote / "newer", b"synced")
    if not is_control:
        (local / "newer").read_bytes()
    lock, remote_lock = (os.open(mount / "older", os.O_RDONLY) for mount in cluster.mounts)
    fcntl.flock(lock, fcntl.LOCK_EX)
    fence_first_mount(cluster, lambda: fcntl.flock(remote_lock, fcntl.LOCK_EX))
    require(
        wait_until(lambda: len(cluster.find_log_lines("client was fenced", node="mount-0")) > 1, 60),
        "mount-0 was not fenced again",
    )
    get_result(os.close, lock)
    # The kernel releases the descriptor that lost its lock after the close.
    require(
        wait_until(lambda: get_result(write_file, local / "probe") == "success", 30), "no file was created"
    )
    results = [get_result(write_file, local / name, b"new") for name in ("newer", "older")]
    expected = ["success", "EIO"]
    print(f"expected: overwrite of newer, older = {expected}\nactual:   {results}")
    return results != expected


run_scenario(run_test, timeout=120)
