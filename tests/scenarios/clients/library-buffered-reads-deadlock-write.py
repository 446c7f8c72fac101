"""A library program that reads ahead with `StreamExt::buffered`, and writes each result, finishes.

`buffered` does not poll its pending reads while the loop body awaits the write. The job is a rerun, so its outputs exist.
In the control the concurrency is 1, so no read is pending during a write.
"""

import os
import random
import select
import time
from pathlib import Path

from fixture.isolation import get_example_path, run_scenario
from fixture.library_client import LibraryClient
from fixture.local_cluster import start_small_cluster
from fixture.processes import require, run_command

FILE_COUNT, COPY_COUNT, ATTEMPT_COUNT = 6000, 1000, 8
COPY_TIMEOUT = 40


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_small_cluster(binary, directory, mount_count=1)
    [mount], generator = cluster.mounts, random.Random(1)
    paths = []
    for name in ("source", "target"):
        (mount / name).mkdir()
        paths += [mount / name / str(index) for index in range(FILE_COUNT)]
    generator.shuffle(paths)
    for path in paths:
        path.write_bytes(generator.randbytes(generator.choice((1000, 2000, 2000, 9000))))
    print(f"expected: each copy of {COPY_COUNT} files takes about 1 s")
    for attempt_index in range(ATTEMPT_COUNT):
        run_command("sync", "-f", mount)
        cluster.check_command("merge", "wait")
        client, start_time = LibraryClient(get_example_path("library_driver"), cluster), time.time()
        client.send_command(f"copy_buffered source target {COPY_COUNT} {1 if is_control else 64}")
        if not select.select([client.process.stdout], [], [], COPY_TIMEOUT)[0]:
            is_healthy = cluster.get_status()["healthy"]
            times = [os.stat(mount / "target" / str(index)).st_mtime for index in range(COPY_COUNT)]
            copied_count = sum(mtime > start_time for mtime in times)
            idle_seconds = time.time() - max(start_time, *times)
            print(
                f"actual:   it hangs ({attempt_index=}, {copied_count=}, {idle_seconds=:.0f}, {is_healthy=})"
            )
            return True
        require((client.read_result(), client.run_command("close")) == ("ok", "ok"), "the copy failed")
    print("actual:   every copy finished")
    return False


run_scenario(run_test, timeout=200, uses_tmpfs=True)
