"""A read of a growing file's last page fails on a read-only descriptor after its mount was paused, and then succeeds.

Usage: last-page-read-fails-after-pause.py LOGMERGE_BINARY [--control]
Mount 1 appends. Mount 0 reads, sets the times of the files, and pauses repeatedly for 1.5 leases. With --control it never pauses.
"""

import contextlib
import errno
import os
import random
import signal
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import run_command, start_process

FILE_COUNT = 12
LINE = b"x" * 99 + b"\n"


def follow_file(descriptor: int, error_path: Path) -> None:
    offset, output_descriptor = 0, os.open("/dev/null", os.O_WRONLY)
    while True:
        try:
            if random.random() < 0.5:
                offset += len(os.pread(descriptor, 4096, offset))
            else:
                offset += os.sendfile(output_descriptor, descriptor, offset, 4096)
        except OSError as error:
            if error.errno in (errno.ENOTCONN, errno.ECONNABORTED):
                return
            with error_path.open("a") as file:
                print(f"{errno.errorcode[error.errno]} at offset {offset}", file=file)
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
    error_path = directory / "errors"
    error_path.touch()
    for index in range(FILE_COUNT):
        local_path, remote_path = (
            cluster.get_mount_point(mount_index) / str(index) for mount_index in range(2)
        )
        local_path.write_bytes(LINE)
        # A fence must not discard the file itself.
        run_command("sync", local_path)
        time.sleep(0.1)
        # A descriptor that is opened before the writers uses the page cache.
        descriptor = os.open(local_path, os.O_RDONLY)
        for _ in range(2):
            start_process(follow_file, descriptor, error_path)
        os.close(descriptor)
        start_process(change_file, remote_path, True)
        start_process(change_file, local_path, index % 3 == 0)
    deadline, pause_count = time.monotonic() + (60 if is_control else 200), 0
    while time.monotonic() < deadline and not error_path.read_text():
        if not is_control:
            cluster.signal_nodes(["mount-0"], signal.SIGSTOP)
            time.sleep(1.5)
            cluster.signal_nodes(["mount-0"], signal.SIGCONT)
            pause_count += 1
        time.sleep(1)
    time.sleep(2)
    errors = error_path.read_text().splitlines()
    print("expected: reads of a read-only descriptor wait, and never fail")
    print(f"actual:   errors={errors[:8]} (error_count={len(errors)}, pause_count={pause_count})")
    return bool(errors)


run_scenario(run_test)
