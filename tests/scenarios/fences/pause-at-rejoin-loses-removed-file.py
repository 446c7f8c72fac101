"""A second pause just as a fenced node registers again shortens the protection of its open removed files from 180 s to 10 s.

A node has synced data in an open file without a name. It is paused for 15 s and fenced, and paused for 20 s more during its rejoin.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  the second pause starts 1 s after the rejoin
"""

import multiprocessing
import os
import signal
import time
from pathlib import Path

from fixture.files import try_call, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, start_child, wait_until

DATA = b"synced data"


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2)
    first, second = cluster.mount_points
    has_synced, has_rejoined = multiprocessing.Event(), multiprocessing.Event()

    def use_file() -> bytes | str:
        descriptor = os.open(first, os.O_TMPFILE | os.O_RDWR)
        os.pwrite(descriptor, DATA, 0)
        os.fsync(descriptor)
        write_synced_file(first / "unrelated", b"data")
        has_synced.set()
        has_rejoined.wait()
        return try_call(os.pread, descriptor, 100, 0)

    get_contents = start_child(use_file)
    require(has_synced.wait(60), "the file was not synced")
    leader_log = open(directory / f"{cluster.get_leader()}.log")
    cluster.signal_nodes(["mount-0"], signal.SIGSTOP)
    (second / "unrelated").read_bytes()
    time.sleep(4)
    leader_log.read()
    cluster.signal_nodes(["mount-0"], signal.SIGCONT)
    require(
        wait_until(lambda: '"event":"register"' in leader_log.read(), 30, interval=0),
        "mount-0 did not register",
    )
    if is_control:
        time.sleep(1)
    cluster.signal_nodes(["mount-0"], signal.SIGSTOP)
    time.sleep(20)
    cluster.signal_nodes(["mount-0"], signal.SIGCONT)
    has_rejoined.set()

    contents = get_contents()
    print(f"expected: contents={DATA}\nactual:   {contents=}, fence_count={cluster.count_fences('mount-0')}")
    return contents != DATA


run_scenario(run_test, timeout=150)
