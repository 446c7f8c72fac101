"""A library append that fails with the retryable BacklogFull takes effect later, so its retry doubles the line.

Usage: refused-append-applies-later.py LOGMERGE_BINARY [--control]
With --control each mount holds a lock on a private file, so it forwards nothing and never becomes the delegate.
"""

import collections
import fcntl
import mmap
import os
import subprocess
import time
from pathlib import Path

from fixture.isolation import get_example_path, run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, start_process, wait_until

stop_flag = mmap.mmap(-1, 1)


def append_lines(path: Path, index: int, is_control: bool) -> None:
    if is_control:
        fcntl.flock(os.open(path.with_name(f"private-{index}"), os.O_CREAT | os.O_RDWR), fcntl.LOCK_EX)
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    while not stop_flag[0]:
        os.write(descriptor, b"mount\n")
        time.sleep(0.001)


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, settings=["backlog_soft_trees=8", "backlog_hard_trees=8"])
    log_path, retry_path = cluster.get_mount_point(0) / "shared.log", directory / "retries"
    log_path.touch()
    process_ids = [
        start_process(append_lines, cluster.get_mount_point(index) / "shared.log", index, is_control)
        for index in range(3)
    ]
    time.sleep(1)
    appender = subprocess.Popen(
        [
            "nsenter",
            "--net=/run/netns/admin",
            get_example_path("retrying_appender"),
            cluster.config_path,
            "shared.log",
        ],
        stdin=subprocess.PIPE,
        stdout=retry_path.open("w"),
    )
    for _ in range(4):
        retry_size = retry_path.stat().st_size
        cluster.run_admin("merge", "pause")

        def finalize_until_refusal() -> bool:
            cluster.run_admin("merge", "finalize")
            return retry_path.stat().st_size > retry_size

        require(
            wait_until(finalize_until_refusal, 50, 0.5),
            f"no append was refused: {cluster.get_status()['backlog']}",
        )
        time.sleep(2)
        cluster.run_admin("merge", "resume")
        cluster.run_admin("merge", "finalize")
        time.sleep(4)
    appender.communicate(b"\n")
    stop_flag[0] = 1
    for process_id in process_ids:
        os.waitpid(process_id, 0)
    counts = collections.Counter(
        line for line in log_path.read_text().splitlines() if line.startswith("library")
    )
    repeated_lines = [line for line, count in counts.items() if count > 1]
    print(f"lines that failed with BacklogFull: {sorted(set(retry_path.read_text().splitlines()))}")
    print("expected: a refused append changes nothing, so each line of the library occurs once")
    print(f"actual:   {len(counts)} lines; repeated: {repeated_lines}")
    return bool(repeated_lines)


run_scenario(run_test)
