"""After a lost file lock, another uid's stores through a mapping are written inside the next holder's critical section.

A job holds a flock, and its helper of another uid changes a file. The mount is paused and cut off for 11 s. Another node takes the lock and reads the file
twice, before and after the first node's return.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  the helper uses pwrite instead of a mapping
"""

import fcntl
import mmap
import os
import signal
import time
from pathlib import Path

from fixture.fences import list_refused_uids
from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, start_child, wait_until

HOLDER_UID, HELPER_UID = 1001, 1002


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2)
    first, second = cluster.mount_points
    for name in ("lock", "data"):
        write_synced_file(first / name, b"old")
        (first / name).chmod(0o666)
    (ready_reader, ready_writer), (step_reader, step_writer) = os.pipe(), os.pipe()

    def wait_for_step() -> None:
        os.write(ready_writer, b"x")
        os.read(step_reader, 1)

    def hold_lock() -> None:
        fcntl.flock(os.open(first / "lock", os.O_RDONLY), fcntl.LOCK_EX)
        os.write(ready_writer, b"x")
        time.sleep(100)

    def change_data() -> str:
        descriptor = os.open(first / "data", os.O_WRONLY if is_control else os.O_RDWR)
        mapping = None if is_control else mmap.mmap(descriptor, 3)
        for contents in (b"old", b"new"):
            os.pwrite(descriptor, contents, 0) if is_control else mapping.__setitem__(slice(3), contents)
            if contents == b"old":
                os.fsync(descriptor)
            wait_for_step()
        try:
            os.fsync(descriptor)
        except OSError as error:
            return error.strerror
        return "ok"

    start_child(hold_lock, HOLDER_UID)
    os.read(ready_reader, 1)
    get_sync_result = start_child(change_data, HELPER_UID)
    os.read(ready_reader, 1)
    os.write(step_writer, b"x")
    os.read(ready_reader, 1)
    cluster.signal_nodes(["mount-0"], signal.SIGSTOP)
    # The watchdog continues the mount after its lease has expired, so the first writeback comes too late for the log.
    cluster.block_traffic(["mount-0"], cluster.servers + cluster.stores)
    fcntl.flock(os.open(second / "lock", os.O_RDONLY), fcntl.LOCK_EX)
    first_read = (second / "data").read_bytes()
    cluster.signal_nodes(["mount-0"], signal.SIGCONT)
    cluster.unblock_traffic()
    require(
        wait_until(lambda: "replay finished" in cluster.read_log("mount-0"), 60), "mount-0 did not replay"
    )
    time.sleep(3)
    second_read = (second / "data").read_bytes()
    os.write(step_writer, b"x")
    sync_result = get_sync_result()
    print("expected: both reads under the lock return the same")
    print(f"actual:   {first_read=}, {second_read=}, {sync_result=}, refused_uids={list_refused_uids(first)}")
    return first_read != second_read


run_scenario(run_test, timeout=40)
