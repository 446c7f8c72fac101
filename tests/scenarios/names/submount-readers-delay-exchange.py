"""Busy readers of files in submounts delay another node's RENAME_EXCHANGE of their ancestors.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control there are no readers.
"""

import os
import statistics
import time
from pathlib import Path

from fixture.files import read_file, rename_with_flags, try_call, write_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_cluster
from fixture.processes import run_command, start_process

RENAME_EXCHANGE = 2
READER_COUNT = 4
EXCHANGE_COUNT = 5
MAX_MEASUREMENT_SECONDS = 5
MAX_DURATION_RATIO = 3


def read_repeatedly(paths: list[str]) -> None:
    while True:
        for path in paths:
            try_call(read_file, path)


def measure_exchange(mount_point: str) -> float:
    """Returns the median duration in seconds."""
    durations = []
    while len(durations) < EXCHANGE_COUNT and sum(durations) < MAX_MEASUREMENT_SECONDS:
        start_time = time.monotonic()
        rename_with_flags(f"{mount_point}/a/name", f"{mount_point}/b/name", RENAME_EXCHANGE)
        durations.append(time.monotonic() - start_time)
    return statistics.median(durations)


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    local, remote = start_cluster(directory)
    paths = [f"{local}/{parent}/name/submount/file" for parent in ("a", "b")]
    for path in paths:
        os.makedirs(os.path.dirname(path))
        run_command("mount", "-t", "tmpfs", "tmpfs", os.path.dirname(path))
        write_file(path, b"data")
    idle_duration = measure_exchange(remote)
    for _ in range(0 if is_control else READER_COUNT):
        start_process(read_repeatedly, paths)
    duration = measure_exchange(remote)
    print(f"expected: at most {MAX_DURATION_RATIO} times {idle_duration=:.2f} s\nactual:   {duration=:.2f} s")
    return duration > MAX_DURATION_RATIO * idle_duration


run_scenario(run_test, timeout=55, uses_tmpfs=True)
