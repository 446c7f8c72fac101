"""At the hard backlog limit, a request for a free file lock does not fence the node that last held it.

A job on the first node updates a counter in a mapping under flock, and unlocks. The second node then calls flock(LOCK_NB).

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  the backlog is below its limit
"""

import fcntl
import mmap
import multiprocessing
import os
import time
from pathlib import Path

from fixture.fences import list_refused_uids
from fixture.files import get_result, write_synced_file
from fixture.isolation import run_scenario
from fixture.loopback_cluster import LoopbackCluster
from fixture.processes import log_message, require, start_child

HARD_TREE_COUNT, PAUSE_SECONDS = 4, 25


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    settings = ["backlog_soft_trees=3", f"backlog_hard_trees={HARD_TREE_COUNT}"]
    cluster = LoopbackCluster(binary, directory, mount_count=2, settings=settings)
    cluster.start_and_mount(*cluster.nodes)
    first, second = cluster.get_mount_point(0), cluster.get_mount_point(1)
    write_synced_file(first / "counter", b"0")
    write_synced_file(second / "lock", b"")
    cluster.check_command("merge", "pause")
    while not is_control and cluster.get_status()["backlog"]["trees"] < HARD_TREE_COUNT:
        write_synced_file(second / "filler", bytes(4096))
        cluster.check_command("merge", "finalize")
    time.sleep(1)
    has_unlocked, has_resumed = multiprocessing.Event(), multiprocessing.Event()

    def increment_on_first_node() -> str:
        lock, counter = os.open(first / "lock", os.O_RDONLY), os.open(first / "counter", os.O_RDWR)
        mapping = mmap.mmap(counter, 0)
        require(mapping[:] == b"0", "the counter is not zero")
        fcntl.flock(lock, fcntl.LOCK_EX)
        time.sleep(0.05)
        mapping[:] = b"1"
        fcntl.flock(lock, fcntl.LOCK_UN)
        has_unlocked.set()
        has_resumed.wait()
        return get_result(mapping.flush)

    def read_on_second_node() -> tuple[str, bytes]:
        lock, start_time = os.open(second / "lock", os.O_RDONLY), time.monotonic()
        result = get_result(fcntl.flock, lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        log_message(f"flock returned ({result=}, seconds={time.monotonic() - start_time:.1f})")
        return result, (second / "counter").read_bytes()

    get_sync_result = start_child(increment_on_first_node)
    log_message(f"has_unlocked={has_unlocked.wait(3)}")
    get_remote_result = start_child(read_on_second_node)
    time.sleep(3 if is_control else PAUSE_SECONDS)
    cluster.check_command("merge", "resume")
    lock_result, remote_value = get_remote_result()
    has_resumed.set()
    sync_result = get_sync_result()
    final_value, fence_count = (second / "counter").read_bytes(), cluster.count_fences("mount-0")
    print("expected: fence_count=0, final_value=b'1', sync_result='success'")
    print(
        f"actual:   {fence_count=}, {final_value=}, {sync_result=}, {lock_result=}, {remote_value=}, refused_uids={list_refused_uids(first)}"
    )
    return (fence_count, final_value, sync_result) != (0, b"1", "success")


run_scenario(run_test, timeout=120, uses_tmpfs=True)
