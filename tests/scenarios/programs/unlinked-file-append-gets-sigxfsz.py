"""A job under `ulimit -f` that appends to its own unlinked temporary file is killed by SIGXFSZ. No other node uses the file.

Usage: unlinked-file-append-gets-sigxfsz.py BINARY [--control]
No fault is injected. The control keeps the file's name.
"""

import os
import resource
import signal
import time
from pathlib import Path

from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import start_small_cluster

RUN_SECONDS = 90
LIMIT_BYTES = 1 << 30


def run_job(path: Path) -> None:
    signal.signal(signal.SIGXFSZ, signal.SIG_DFL)
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    resource.setrlimit(resource.RLIMIT_FSIZE, (LIMIT_BYTES, LIMIT_BYTES))
    with open(path, "a+b", buffering=0) as file:
        if not IS_CONTROL:
            path.unlink()
        for _ in range(RUN_SECONDS * 10):
            file.write(b"record\n")
            time.sleep(0.1)
    os._exit(0)


def main(binary, work_directory, is_control):
    mounts, start_time = start_small_cluster(binary, work_directory, 3).mounts, time.monotonic()
    if (process_id := os.fork()) == 0:
        run_job(mounts[0] / "spill")
    exit_code = os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])
    print(
        f"expected: exit code 0 after {RUN_SECONDS} s; the file stays below 7 KiB, and the limit is {LIMIT_BYTES} bytes"
    )
    print(
        f"actual: {signal.Signals(-exit_code).name if exit_code < 0 else exit_code} after {time.monotonic() - start_time:.0f} s"
    )
    return int(exit_code != 0)


run_scenario(main)
