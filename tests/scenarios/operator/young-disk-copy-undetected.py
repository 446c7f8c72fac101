"""Servers that restart on disk copies from just before the last commits lose those commits, and report nothing.

Usage: young-disk-copy-undetected.py LOGMERGE_BINARY [--control]
With --control 2 s pass between the last fsync and the crash.
"""

import os
import shutil
import signal
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import log_message, require, run_command, wait_until

FILE_COUNT = 3


def write_file(path: Path) -> None:
    with open(path, "wb", buffering=0) as file:
        file.write(b"data")
        os.fsync(file.fileno())


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=1)
    mount_point = cluster.get_mount_point(0)
    write_file(mount_point / "before")
    time.sleep(1)
    cluster.signal_nodes(cluster.servers, signal.SIGSTOP)
    time.sleep(0.5)
    run_command("mkdir", directory / "copies")
    run_command("cp", "-a", *[directory / node for node in cluster.servers], directory / "copies")
    cluster.signal_nodes(cluster.servers, signal.SIGCONT)
    time.sleep(0.05)
    start_time = time.monotonic()
    for index in range(FILE_COUNT):
        write_file(mount_point / f"after-{index}")
    time.sleep(2 if is_control else 0)
    log_message(f"crash {time.monotonic() - start_time:.3f} s after the first write")
    cluster.kill_nodes(cluster.nodes)
    for node in cluster.servers:
        shutil.rmtree(directory / node)
        (directory / "copies" / node).rename(directory / node)
    cluster.start_nodes(cluster.stores + cluster.servers)
    time.sleep(15)
    status = cluster.get_status()
    print(f"expected: all {FILE_COUNT} fsynced files exist, or the servers refuse to serve")
    if status["leader"] is None:
        print(f"actual:   no leader: {cluster.run_admin('status', '--timeout', '3s')[1][-300:]}")
        return False
    cluster.start_nodes(cluster.mounts)
    require(wait_until(lambda: cluster.is_mounted("mount-0"), 60), "mount-0 did not restart")
    names, status = sorted(os.listdir(mount_point)), cluster.get_status()
    print(
        f"actual:   names={names} healthy={status['healthy']} last_rollback_time={status.get('last_rollback_time')}"
    )
    return len(names) <= FILE_COUNT


run_scenario(run_test)
