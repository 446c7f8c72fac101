"""A store through a shared mapping has finished. Reading the file must not change its times.

Usage: mapped-file-time-changes-without-store.py LOGMERGE [--control]
With --control, the file is on the local disk.
"""

import subprocess
import sys
import time

from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import start_small_cluster

ROUND_COUNT = 10


def main(binary, work_directory, is_control):
    directory = work_directory if IS_CONTROL else start_small_cluster(binary, work_directory).mounts[0]
    errors = []
    for round_index in range(ROUND_COUNT):
        name = f"array{round_index}"
        holder = subprocess.Popen(
            [
                sys.executable,
                "-c",
                (
                    "import mmap, sys\n"
                    "file = open(sys.argv[1], 'w+b'); file.truncate(1 << 20)\n"
                    "mapping = mmap.mmap(file.fileno(), 0); mapping[:4] = b'data'\n"
                    "print(flush=True); sys.stdin.read()"
                ),
                directory / name,
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        holder.stdout.readline()
        time.sleep(0.05)
        result = subprocess.run(["tar", "-S", "-C", directory, "-cf", "-", name], capture_output=True)
        if result.returncode:
            errors.append(result.stderr.decode().strip())
        holder.communicate()
    print(f"expected: tar exits 0 in all {ROUND_COUNT} rounds")
    print(f"actual: {len(errors)} failures {errors[:1]}")
    return int(bool(errors))


run_scenario(main)
