"""After a writer is killed between the parts of a writev, the file has the whole call, but the shared position only a part.

The next write through that descriptor, as in `(program; echo done) > log`, lands inside the data.

Usage: SCRIPT LOGMERGE_BINARY [--control]
--control writes the same bytes in 250 buffers, which the kernel does not split.
"""

import collections
import os
import random
import signal
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.local_cluster import start_cluster
from fixture.processes import start_process

RECORD_BYTES = 8000


def write_records(descriptor: int, buffer_count: int) -> None:
    buffers = [b"r" * (RECORD_BYTES // buffer_count)] * buffer_count
    while True:
        os.writev(descriptor, buffers)


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    local, remote = map(Path, start_cluster(directory))
    outcomes, deadline, index = collections.Counter(), time.monotonic() + 8, 0
    while time.monotonic() < deadline:
        name = str(index := index + 1)
        descriptor = os.open(local / name, os.O_CREAT | os.O_RDWR)
        process_id = start_process(write_records, descriptor, 250 if is_control else 1000)
        time.sleep(random.uniform(0.005, 0.02))
        os.kill(process_id, signal.SIGKILL)
        os.waitpid(process_id, 0)
        os.write(descriptor, b"MARK")
        data = (remote / name).read_bytes()
        outcome = "ok" if data.endswith(b"MARK") else "overwritten"
        if outcome != "ok" and not outcomes[outcome]:
            print(f"{outcome}: size={len(data)} mark_offset={data.find(b'MARK')}")
        outcomes[outcome] += 1
        os.close(descriptor)
        os.unlink(local / name)
    print(f"expected: only ok\nactual:   {dict(outcomes)}")
    return set(outcomes) != {"ok"}


run_scenario(run_test, timeout=90)
