"""With many open files, a stopped mount's `sendfile` reports the end of a file that another node has extended and synced.

Usage: k9-late-watchdog-false-end-of-file.py LOGMERGE_BINARY [--control]
The lease is 3 s, and 90,000 files are open with a cached page. With --control 600 are.
"""

import mmap
import os
import resource
import signal
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import log_message, require, start_process, wait_until

HOLDER_COUNT = 6
CONTENTS = b"first\n"
# For each holder: 1 once its files are open, 2 once the append is synced, 3 after a false end of file.
states = mmap.mmap(-1, HOLDER_COUNT)


def hold_files(directory: Path, holder_index: int, file_count: int) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_count + 100, file_count + 100))
    directory.mkdir()
    for index in range(file_count):
        (directory / str(index)).write_bytes(CONTENTS)
    for index in reversed(range(file_count)):
        descriptor = os.open(directory / str(index), os.O_RDONLY)
        os.read(descriptor, 1)
    os.fsync(descriptor)
    states[holder_index] = 1
    wait_until(lambda: states[holder_index] == 2, 280, 0.002)
    if os.sendfile(os.open("/dev/null", os.O_WRONLY), descriptor, len(CONTENTS), 100) == 0:
        states[holder_index] = 3
    time.sleep(280)


def append_line(path: Path, holder_index: int) -> None:
    with open(path, "ab", buffering=0) as file:
        file.write(b"second\n")
        os.fsync(file.fileno())
    states[holder_index] = 2


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2, settings=["lease=3s"])
    for index in range(HOLDER_COUNT):
        start_process(
            hold_files, cluster.get_mount_point(0) / str(index), index, 100 if is_control else 15_000
        )
    require(wait_until(lambda: all(states[:]), 200), "the files were not opened")
    log_message("stopping mount 0")
    cluster.signal_nodes(["mount-0"], signal.SIGSTOP)
    for index in range(HOLDER_COUNT):
        start_process(append_line, cluster.get_mount_point(1) / f"{index}/0", index)
    require(wait_until(lambda: min(states[:]) >= 2, 40), "the appends did not finish")
    log_message("the appends are synced")
    time.sleep(3)
    print(
        "expected: each sendfile that starts after the remote fsync waits for the mount, or returns the appended line"
    )
    print(f"actual:   {states[:].count(3)} of {HOLDER_COUNT} returned 0")
    return 3 in states[:]


run_scenario(run_test)
