"""Readers of growing files get no zeros and keep running, although their mount repeatedly pauses for 1.5 leases.

Usage: growing_files_after_pauses.py LOGMERGE_BINARY [--control]
The workload is that of pages/last-page-read-fails-after-pause, which checks for failed reads. With --control there is no pause.
"""

import contextlib
import mmap
import os
import random
import signal
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import run_command, start_process

FILE_COUNT = 12
PAUSE_COUNT = 12
RECOVERY_SECONDS = 60
LINE = b"x" * 99 + b"\n"
offsets, zero_counts = (memoryview(mmap.mmap(-1, 16 * FILE_COUNT)).cast("q") for _ in range(2))


def follow_file(descriptor: int, index: int) -> None:
    pipe_reader, pipe_writer = os.pipe()
    while True:
        with contextlib.suppress(OSError):
            if random.random() < 0.5:
                data = os.pread(descriptor, 4096, offsets[index])
            else:
                data = os.read(pipe_reader, os.sendfile(pipe_writer, descriptor, offsets[index], 4096))
            offsets[index] += len(data)
            zero_counts[index] += data.count(0)
        time.sleep(random.random() * 0.002)


def change_file(path: Path, is_append: bool) -> None:
    while True:
        with (
            contextlib.suppress(OSError),
            open(os.open(path, os.O_RDWR | os.O_APPEND), "ab", buffering=0) as file,
        ):
            while True:
                file.write(LINE) if is_append else os.utime(file.fileno())
                time.sleep(random.random() * 0.005)
        time.sleep(0.05)


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2, settings=["lease=1s"])
    for index in range(FILE_COUNT):
        local_path, remote_path = (
            cluster.get_mount_point(mount_index) / str(index) for mount_index in range(2)
        )
        local_path.write_bytes(LINE)
        run_command("sync", local_path)
        time.sleep(0.1)
        descriptor = os.open(local_path, os.O_RDONLY)
        for reader_index in (2 * index, 2 * index + 1):
            start_process(follow_file, descriptor, reader_index)
        os.close(descriptor)
        start_process(change_file, remote_path, True)
        start_process(change_file, local_path, index % 3 == 0)
    for _ in range(0 if is_control else PAUSE_COUNT):
        time.sleep(1)
        cluster.signal_nodes(["mount-0"], signal.SIGSTOP)
        time.sleep(1.5)
        cluster.signal_nodes(["mount-0"], signal.SIGCONT)
    old_offsets, deadline = list(offsets), time.monotonic() + RECOVERY_SECONDS
    stalled_indexes = range(len(offsets))
    while stalled_indexes and time.monotonic() < deadline:
        time.sleep(0.1)
        stalled_indexes = [index for index in stalled_indexes if offsets[index] <= old_offsets[index] + 4096]
    print("expected: no reader gets a zero, and each continues after the last pause")
    print(f"actual:   zero_counts={list(zero_counts)}, stalled_indexes={stalled_indexes}")
    return any(zero_counts) or bool(stalled_indexes)


run_scenario(run_test)
