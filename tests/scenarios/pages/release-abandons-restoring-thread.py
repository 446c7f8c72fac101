"""A release must wait for more than an eighth of a lease for a thread that has restored the size and waits for the last page.

Usage: SCRIPT LOGMERGE_BINARY [--control]
The READ of that page waits for stopped stores for a fifth of a lease. With --control, no other node appends meanwhile.
A thread that outlasts a release can make a read fail, as in pages/last-page-read-fails-after-pause.
"""

import contextlib
import os
import signal
import time
from pathlib import Path

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, start_process, wait_for_exit, wait_until

LEASE_SECONDS = 40
FILE_BYTES = 200_100
TIMEOUT_MESSAGE = "has delayed the release of a file"


def send_last_page(descriptor: int) -> None:
    os.sendfile(os.open("/dev/null", os.O_WRONLY), descriptor, FILE_BYTES // 4096 * 4096, 4096)


def append_byte(descriptor: int) -> None:
    os.write(descriptor, b"x")


def has_thread_in_truncation(process_id: int) -> bool:
    for path in Path(f"/proc/{process_id}/task").glob("*/stack"):
        with contextlib.suppress(OSError):
            if "truncate_inode_pages" in path.read_text():
                return True
    return False


def start_blocked_read(cluster: NetworkCluster, name: str) -> tuple[int, int] | None:
    """Stops the stores. Returns the reader's process id and an appending descriptor on mount 1, unless the set-up has failed."""
    local_path, remote_path = (mount_point / name for mount_point in cluster.mount_points)
    write_synced_file(remote_path, b"")
    descriptor = os.open(local_path, os.O_RDONLY)
    write_synced_file(remote_path, b"x" * FILE_BYTES)
    appender = os.open(remote_path, os.O_WRONLY | os.O_APPEND)
    # The mount caches the attributes, and leaves the size unbounded. Only the READ then waits for the stores.
    os.close(os.open(local_path, os.O_PATH))
    cluster.signal_nodes(cluster.stores, signal.SIGSTOP)
    reader_id = start_process(send_last_page, descriptor)
    if wait_until(lambda: has_thread_in_truncation(cluster.processes["mount-0"].pid), 5):
        return reader_id, appender
    cluster.signal_nodes(cluster.stores, signal.SIGCONT)
    wait_for_exit(reader_id, 60)
    return None


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2, settings=[f"lease={LEASE_SECONDS}s"])
    read = next(filter(None, (start_blocked_read(cluster, str(index)) for index in range(10))), None)
    require(read, "no thread waits for the last page")
    reader_id, appender = read
    process_ids = [reader_id] if is_control else [reader_id, start_process(append_byte, appender)]
    time.sleep(LEASE_SECONDS / 5)
    has_timed_out = TIMEOUT_MESSAGE in cluster.read_log("mount-0")
    cluster.signal_nodes(cluster.stores, signal.SIGCONT)
    exit_statuses = {wait_for_exit(process_id, 60) for process_id in process_ids}
    print(f"expected: exit_statuses={{0}}, has_timed_out=False\nactual:   {exit_statuses=}, {has_timed_out=}")
    return exit_statuses != {0} or has_timed_out


run_scenario(run_test, timeout=200, uses_tmpfs=True)
