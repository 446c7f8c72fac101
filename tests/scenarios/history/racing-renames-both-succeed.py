"""Two mounts call rename("queue/job", "claimed/job") at the same time. Exactly one call may succeed.

They then both exchange two files with RENAME_EXCHANGE. The two exchanges must restore the original names.

Usage: racing-renames-both-succeed.py LOGMERGE [--control]
With --control, both processes use the same mount.
"""

import ctypes
import multiprocessing
import os
import random
import time

from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import LocalCluster

JOB_COUNT = 300


def claim_jobs(mount_point, kind, barrier, results):
    successes = []
    for index in range(JOB_COUNT):
        barrier.wait()
        time.sleep(random.uniform(0, 0.002))
        try:
            os.rename(mount_point / "queue" / f"{kind}{index}", mount_point / "claimed" / f"{kind}{index}")
            successes.append(index)
        except FileNotFoundError:
            pass
    results.put(successes)


def exchange_files(mount_point, barrier):
    for index in range(JOB_COUNT):
        barrier.wait()
        time.sleep(random.uniform(0, 0.002))
        paths = [bytes(mount_point / name / f"pair{index}") for name in ("queue", "claimed")]
        assert (
            ctypes.CDLL(None).renameat2(-100, paths[0], -100, paths[1], 2) == 0
        )  # AT_FDCWD, RENAME_EXCHANGE


def count_lost_exchanges(mount_points):
    for index in range(JOB_COUNT):
        for name in ("queue", "claimed"):
            (mount_points[0] / name / f"pair{index}").write_text(name)
    barrier = multiprocessing.Barrier(2)
    processes = [
        multiprocessing.Process(target=exchange_files, args=(mount_point, barrier), daemon=True)
        for mount_point in mount_points
    ]
    for process in processes:
        process.start()
    for process in processes:
        process.join(80)
        assert process.exitcode == 0, f"exchange_files failed: exitcode={process.exitcode}"
    return sum(
        (mount_points[0] / "queue" / f"pair{index}").read_text() != "queue" for index in range(JOB_COUNT)
    )


def test_racing_renames(binary, directory, is_control):
    cluster = LocalCluster(binary, directory)
    mount_points = cluster.mounts
    for name in ("queue", "claimed"):
        (mount_points[0] / name).mkdir()
    duplicate_counts = {}
    for kind in ("file", "directory"):
        for index in range(JOB_COUNT):
            path = mount_points[0] / "queue" / f"{kind}{index}"
            path.touch() if kind == "file" else path.mkdir()
        barrier, results = multiprocessing.Barrier(2), multiprocessing.Queue()
        for mount_point in (mount_points[0], mount_points[0 if IS_CONTROL else 1]):
            multiprocessing.Process(
                target=claim_jobs, args=(mount_point, kind, barrier, results), daemon=True
            ).start()
        first, second = results.get(timeout=120), results.get(timeout=120)
        assert set(first) | set(second) == set(range(JOB_COUNT)), "a job was not renamed by either process"
        duplicate_counts[kind] = len(set(first) & set(second))
    lost_count = count_lost_exchanges([mount_points[0], mount_points[0 if IS_CONTROL else 1]])
    print(
        f"expected: in each of {JOB_COUNT} races per kind, one rename fails with ENOENT, and both exchanges take effect"
    )
    print(
        f"actual: races in which both renames returned 0: {duplicate_counts}; exchanges that returned 0 without effect: {lost_count}"
    )
    return any(duplicate_counts.values()) or lost_count > 0


run_scenario(test_racing_renames)
