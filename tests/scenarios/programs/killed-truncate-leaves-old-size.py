"""After a process is killed inside `ftruncate`, its node uses the old size, although other nodes see the new one.

Usage: killed-truncate-leaves-old-size.py BINARY [--control]
The control ends the job with a handled signal, between two system calls.
"""

import mmap
import os
import random
import signal
import time
from pathlib import Path

from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import start_small_cluster

STOP_SIGNAL = signal.SIGUSR1 if IS_CONTROL else signal.SIGTERM
RUN_SECONDS = 40
MAX_FAILURE_COUNT = 5


def run_job(path: Path) -> None:
    """Read the file through a mapping and resize it, until a signal ends the process."""
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGUSR1])
    descriptor = os.open(path, os.O_RDWR)
    while True:
        with mmap.mmap(descriptor, 0, prot=mmap.PROT_READ) as mapping:
            mapping.read()
        os.ftruncate(descriptor, random.randrange(5000, 20000))


def main(binary, work_directory, is_control):
    mounts = start_small_cluster(binary, work_directory, 2).mounts
    signal.signal(signal.SIGUSR1, lambda *_: os._exit(0))
    # Python discards a handled signal that reaches a child before fork returns.
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
    deadline, round_count, failures = time.monotonic() + RUN_SECONDS, 0, []
    while time.monotonic() < deadline and len(failures) < MAX_FAILURE_COUNT:
        round_count += 1
        local_path, remote_path = (mount / f"table-{round_count}" for mount in mounts)
        local_path.write_bytes(b"x" * 20000)
        descriptor = os.open(local_path, os.O_RDWR)
        if (process_id := os.fork()) == 0:
            run_job(local_path)
        time.sleep(random.uniform(0.01, 0.03))
        os.kill(process_id, STOP_SIGNAL)
        os.waitpid(process_id, 0)

        # The job has exited, and nothing else changes the file.
        end_offset = os.lseek(descriptor, 0, os.SEEK_END)
        remote_bytes = remote_path.stat().st_size
        os.write(descriptor, b"TRAILER")
        trailer_offset = remote_path.read_bytes().find(b"TRAILER")
        if (end_offset, trailer_offset) != (remote_bytes, remote_bytes):
            failures.append(
                f"size on the other mount={remote_bytes} SEEK_END={end_offset} trailer_offset={trailer_offset}"
            )
        os.close(descriptor)
        local_path.unlink()
    print("expected: SEEK_END and the trailer are at the size that the other mount reports")
    print(f"actual: {len(failures)} of {round_count} rounds differ", *failures, sep="\n  ")
    return int(bool(failures))


run_scenario(main)
