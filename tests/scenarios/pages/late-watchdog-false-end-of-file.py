"""With many open files, a stopped mount's `sendfile` reports the end of a file that another node has extended and synced.

Usage: late-watchdog-false-end-of-file.py LOGMERGE_BINARY [--control]
The lease is 3 s, the watchdog has one core, and 90,000 files are open. With --control 600 are.
Each holder tests the file that it opened first, and the one that it opened last.
"""

import mmap
import os
import resource
import signal
import subprocess
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import log_message, require, run_command, start_process, wait_until

HOLDER_COUNT = 6
CONTENTS = b"first\n"
TESTED_NAMES = ("first", "last")
# For each tested file: 1 once it is open, 2 once the append is synced, 3 after a false end of file.
states = mmap.mmap(-1, HOLDER_COUNT * len(TESTED_NAMES))


def read_after_append(path: Path, state_index: int) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    os.read(descriptor, 1)
    states[state_index] = 1
    wait_until(lambda: states[state_index] == 2, 280, 0.002)
    if os.sendfile(os.open("/dev/null", os.O_WRONLY), descriptor, len(CONTENTS), 100) == 0:
        states[state_index] = 3
    time.sleep(280)


def hold_files(directory: Path, holder_index: int, file_count: int) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_count + 100, file_count + 100))
    directory.mkdir()
    for name in TESTED_NAMES:
        (directory / name).write_bytes(CONTENTS)
    start_process(read_after_append, directory / "first", 2 * holder_index)
    wait_until(lambda: states[2 * holder_index], 60)
    directory_descriptor = os.open(directory, os.O_RDONLY)
    for index in range(file_count):
        os.open(str(index), os.O_RDONLY | os.O_CREAT | os.O_EXCL, dir_fd=directory_descriptor)
    os.fsync(directory_descriptor)
    read_after_append(directory / "last", 2 * holder_index + 1)


def append_line(path: Path, state_index: int) -> None:
    with open(path, "ab", buffering=0) as file:
        file.write(b"second\n")
        os.fsync(file.fileno())
    states[state_index] = 2


def pin_watchdog(mount_id: int) -> None:
    """The watchdog starts after the mount point appears."""
    command = ["pgrep", "--parent", str(mount_id), "--exact", "mount-watchdog"]

    def find_watchdog() -> str:
        return subprocess.run(command, capture_output=True, text=True).stdout.strip()

    require(wait_until(find_watchdog, 30), "the watchdog did not start")
    run_command(
        "taskset", "--all-tasks", "--pid", "--cpu-list", max(os.sched_getaffinity(0)), find_watchdog()
    )


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2, settings=["lease=3s"])
    pin_watchdog(cluster.processes["mount-0"].pid)
    for index in range(HOLDER_COUNT):
        start_process(
            hold_files, cluster.get_mount_point(0) / str(index), index, 100 if is_control else 15_000
        )
    require(wait_until(lambda: all(states[:]), 200), "the files were not opened")
    log_message("stopping mount 0")
    cluster.signal_nodes(["mount-0"], signal.SIGSTOP)
    for index in range(len(states)):
        start_process(
            append_line, cluster.get_mount_point(1) / f"{index // 2}/{TESTED_NAMES[index % 2]}", index
        )
    require(wait_until(lambda: min(states[:]) >= 2, 40), "the appends did not finish")
    log_message("the appends are synced")
    time.sleep(3)
    print(
        "expected: each sendfile that starts after the remote fsync waits for the mount, or returns the appended line"
    )
    print(f"actual:   {states[:].count(3)} of {len(states)} returned 0")
    return 3 in states[:]


run_scenario(run_test, uses_tmpfs=True)
