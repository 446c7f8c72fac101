"""After a mount process is killed, other nodes wait for its lease, or change a file that its kernel still serves.

Usage: SCRIPT LOGMERGE_BINARY [--control]
The lease is so long that only the watchdog's report frees the file. After `umount -f` it must send none, since the pages remain.
With --control the mount is not killed.
"""

import mmap
import os
import signal
import time
from pathlib import Path

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import LocalCluster
from fixture.processes import require, run_command, run_in_child, wait_until

LEASE_SECONDS = 60


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = LocalCluster(binary, directory, mount_count=3, settings=[f"lease={LEASE_SECONDS}s"])
    killed, aborted, remote = cluster.mounts
    write_synced_file(remote / "file", b"old")
    write_synced_file(remote / "other", b"old")
    mapping = mmap.mmap(os.open(killed / "file", os.O_RDONLY), 0, prot=mmap.PROT_READ)
    other_mapping = mmap.mmap(os.open(aborted / "other", os.O_RDONLY), 0, prot=mmap.PROT_READ)
    require(mapping[:] == other_mapping[:] == b"old", "the mappings lack the contents")

    def count_reports() -> int:
        return len(cluster.find_log_lines("fencing a client whose process has exited"))

    if not is_control:
        # A child that starts during the pause would block in closing its copies of the mount's descriptors.
        script = 'kill -STOP "$0"; umount -c -i -f -l "$1"; kill -KILL "$0"'
        run_command("sh", "-c", script, cluster.get_pid("mount-1"), aborted)
        cluster.signal_node("mount-0", signal.SIGKILL)
    start_time = time.monotonic()
    with open(remote / "file", "r+b") as file:
        file.write(b"new")
    wait_seconds = time.monotonic() - start_time
    is_stale = run_in_child(lambda: int(mapping[:] == b"old"), 30) == 1
    has_false_report = bool(wait_until(lambda: count_reports() > 1, 3))
    print("expected: a wait far below the lease, no old page, and no report of the aborted mount")
    print(f"actual:   {wait_seconds=:.2f} {is_stale=} {has_false_report=}")
    return wait_seconds > LEASE_SECONDS / 3 or is_stale or has_false_report


run_scenario(run_test, timeout=150)
