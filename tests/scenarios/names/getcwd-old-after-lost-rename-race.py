"""`getcwd` is old after another node's rename has returned. Usage: SCRIPT LOGMERGE_BINARY [--control]

Three processes on each of three mounts race to rename a directory from `job-N` to `job-N+1`, between two parents.
It is the working directory of each, through another mount. The winner of a race then calls `getcwd`.
With --control only one process renames.
"""

import multiprocessing
import os
import time
from collections import Counter
from functools import partial
from pathlib import Path

from fixture.files import try_call
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import start_child

DURATION_SECONDS = 60


def get_name(number: int) -> str:
    return f"parent-{number % 2}/job-{number}"


def main(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory)
    roots, process_count = cluster.mount_points, 1 if is_control else 9
    for name in (get_name(0), "parent-1"):
        (roots[0] / name).mkdir(parents=True)
    last_number, barrier = multiprocessing.Value("i", 0), multiprocessing.Barrier(process_count)

    def rename_repeatedly(index: int) -> Counter[str]:
        root = roots[index % len(roots)]
        os.chdir(roots[(index + 1) % len(roots)] / get_name(0))
        barrier.wait()
        counts: Counter[str] = Counter()
        end_time = time.monotonic() + DURATION_SECONDS
        while time.monotonic() < end_time:
            number = last_number.value
            if try_call(os.rename, root / get_name(number), root / get_name(number + 1)) == "ok":
                path = try_call(os.getcwd)
                if path.startswith("/"):
                    counts["current" if path.endswith(get_name(number + 1)) else "old"] += 1
                else:
                    counts[path] += 1
                last_number.value = number + 1
        return counts

    result_getters = [start_child(partial(rename_repeatedly, index)) for index in range(process_count)]
    counts = sum((get_result() for get_result in result_getters), Counter())
    print("expected: `getcwd` returns the new path once the rename has returned")
    print(f"actual: {dict(counts)}, fence_counts={list(map(cluster.count_fences, cluster.mounts))}")
    return counts["old"] > 0


run_scenario(main, uses_tmpfs=True)
