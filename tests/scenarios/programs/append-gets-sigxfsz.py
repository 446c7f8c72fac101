"""A server outage makes an append to a file of a few bytes kill its process with SIGXFSZ, under a 1 GiB RLIMIT_FSIZE.

Usage: append-gets-sigxfsz.py LOGMERGE_BINARY [--control]
Each process has its own file, open with O_RDWR | O_APPEND as by fopen(path, "a+"). One appends 11 s into an outage of 13 s,
and the others after it. With --control there is no outage.
"""

import os
import resource
import signal
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import start_process

OUTAGE_SECONDS = 13
APPEND_DELAYS_SECONDS = [11, 13.5, 20]


def append_lines(path: Path, append_time: float) -> None:
    signal.signal(signal.SIGXFSZ, signal.SIG_DFL)
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 30, 1 << 30))
    descriptor = os.open(path, os.O_RDWR | os.O_APPEND | os.O_CREAT)
    os.write(descriptor, b"first\n")
    os.fsync(descriptor)
    time.sleep(append_time - time.monotonic())
    os.write(descriptor, b"second\n")


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=1)
    outage_time = time.monotonic() + 3
    process_ids = [
        start_process(append_lines, cluster.get_mount_point(0) / f"log-{delay}", outage_time + delay)
        for delay in APPEND_DELAYS_SECONDS
    ]
    time.sleep(3)
    if not is_control:
        cluster.signal_nodes(cluster.servers, signal.SIGSTOP)
        time.sleep(OUTAGE_SECONDS)
        cluster.signal_nodes(cluster.servers, signal.SIGCONT)
    exit_statuses = [os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1]) for process_id in process_ids]
    print("expected: each append succeeds, at the latest when the outage ends")
    for delay, exit_status in zip(APPEND_DELAYS_SECONDS, exit_statuses):
        print(
            f"actual:   append after {delay} s: {signal.Signals(-exit_status).name if exit_status < 0 else 'exit status 0'}, "
            f"contents={(cluster.get_mount_point(0) / f'log-{delay}').read_bytes()}"
        )
    return any(exit_statuses)


run_scenario(run_test)
