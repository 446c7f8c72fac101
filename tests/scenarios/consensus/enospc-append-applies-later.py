"""An append that failed with ENOSPC on a mount takes effect afterwards.

Usage: enospc-append-applies-later.py LOGMERGE_BINARY [--control]
Four mounts append numbered records to one file, while each in turn fills the file system. The others are paused for
less than a lease before it is full. An appender that gets ENOSPC deletes the filler. No worker runs, so requests for
space wait for a merge. With --control, each mount appends to a file of its own. --no-pause omits the pauses.
"""

import collections
import contextlib
import errno
import mmap
import os
import signal
import sys
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import START_TIME, log_message, start_process, wait_until

MOUNT_COUNT, RECORD_BYTES, ROUND_COUNT = 4, 16 << 10, 8
shared = memoryview(mmap.mmap(-1, 4096)).cast("q")
IS_APPENDING, FAILURE_COUNT, IS_BUSY = 0, 1, 2


def append_records(path: Path, index: int, result_path: Path) -> None:
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY | os.O_APPEND)
    with open(result_path, "a", buffering=1) as results:
        for number in range(1_000_000):
            shared[IS_BUSY + index] = 0
            wait_until(lambda: shared[IS_APPENDING], 300, 0.005)
            shared[IS_BUSY + index] = 1
            record = f"{index}-{number} ".encode()
            try:
                os.write(descriptor, record + os.urandom(RECORD_BYTES - len(record)))
                print(f"{index}-{number} ok", file=results)
            except OSError as error:
                print(f"{index}-{number} {errno.errorcode[error.errno]}", file=results)
                shared[FAILURE_COUNT] += 1
                shared[IS_APPENDING] = 0
            time.sleep(0.002)


def fill_file(path: Path, free_bytes: int) -> None:
    """Extend path until free_bytes are available, or until a write fails if that is 0."""
    with open(path, "ab", buffering=0) as file, contextlib.suppress(OSError):
        while not free_bytes or os.statvfs(path).f_bavail * 4096 > free_bytes:
            file.write(os.urandom(1 << 20 if free_bytes else 8 << 10))
            if free_bytes:
                os.fsync(file.fileno())
            elif shared[FAILURE_COUNT]:
                return


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(
        binary,
        directory,
        mount_count=MOUNT_COUNT,
        store_capacity="256MiB",
        settings=["mount_worker=false", "lease=5s"],
    )
    names = [f"log-{index * is_control}" for index in range(MOUNT_COUNT)]
    for index, name in enumerate(names):
        start_process(append_records, cluster.get_mount_point(index) / name, index, directory / "results")
    for round_index in range(ROUND_COUNT):
        mount = cluster.mounts[round_index % MOUNT_COUNT]
        others = [node for node in cluster.mounts if node != mount]
        fill_file(directory / mount / "filler", 24 << 20)
        shared[FAILURE_COUNT], shared[IS_APPENDING] = 0, 1
        time.sleep(0.3)
        filler_id = start_process(fill_file, directory / mount / "tail", 0)
        if "--no-pause" not in sys.argv:
            cluster.signal_nodes(others, signal.SIGSTOP)
            time.sleep(3)
            cluster.signal_nodes(others, signal.SIGCONT)
        wait_until(lambda: shared[FAILURE_COUNT], 40, 0.005)
        shared[IS_APPENDING] = 0
        (directory / mount / "filler").unlink()
        descriptor = os.open(directory / mount, os.O_RDONLY)
        os.fsync(descriptor)
        os.close(descriptor)
        os.waitpid(filler_id, 0)
        (directory / mount / "tail").unlink()
        wait_until(lambda: not any(shared[IS_BUSY : IS_BUSY + MOUNT_COUNT]), 30)
        time.sleep(2)
        records = collections.Counter()
        for name in set(names):
            contents = (cluster.get_mount_point(0) / name).read_bytes()
            records.update(
                contents[offset : offset + 20].split()[0].decode()
                for offset in range(0, len(contents), RECORD_BYTES)
            )
        results = dict(map(str.split, (directory / "results").read_text().splitlines()))
        applied = [record for record, result in results.items() if result == "ENOSPC" and records[record]]
        log_message(
            f"results={dict(collections.Counter(results.values()))} fences={sum(map(cluster.count_fences, cluster.mounts))}"
        )
        if applied or time.monotonic() - START_TIME > 200:
            break
    print("expected: no record whose write failed with ENOSPC is in the file")
    print(f"actual:   such records: {applied}")
    return bool(applied)


run_scenario(run_test, timeout=400)
