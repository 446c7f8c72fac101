"""Path walks must not lock the time of a directory that another node changes every 2 s. A cut would stall that node and drop their changes.

A job on mount-0 only creates, writes and renames files in jobs/first, by absolute path. A scheduler on mount-1 creates a sibling
directory every 2 s. Mount-0 is cut off for 15 s, 2 s after the job's start, and a monitor on mount-1 lists jobs/first. No process on mount-0 calls stat.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  the job uses paths relative to jobs/first, so no walk passes through jobs
"""

import multiprocessing
import os
import time
from pathlib import Path

from fixture.fences import list_refused_uids
from fixture.files import try_call, write_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import start_child

CUT_SECONDS = 15
MKDIR_PERIOD_SECONDS = 2
MAX_MKDIR_SECONDS = 5


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    # A directory counts as idle after two intervals, which a slow host must not reach.
    cluster = NetworkCluster(binary, directory, mount_count=2, settings=["commit_interval=30s"])
    first, second = cluster.mount_points
    os.makedirs(second / "jobs/first")
    write_synced_file(second / "jobs/index", b"")
    stop_event = multiprocessing.Event()
    prefix = "." if is_control else f"{first}/jobs/first"

    def replace_checkpoint(step_index: int) -> None:
        write_file(f"{prefix}/checkpoint.new", b"%d" % step_index)
        os.rename(f"{prefix}/checkpoint.new", f"{prefix}/checkpoint")
        write_file(f"{prefix}/output-{step_index}", b"data")

    def run_job() -> tuple[str, int]:
        if is_control:
            os.chdir(first / "jobs/first")
        step_count, result = 0, "ok"
        while not stop_event.wait(0.02) and (result := try_call(replace_checkpoint, step_count)) == "ok":
            step_count += 1
        return result, step_count

    def create_sibling(index: int) -> float:
        start_time = time.monotonic()
        os.mkdir(second / f"jobs/job-{index}")
        return time.monotonic() - start_time

    for index in range(5):
        create_sibling(index)
        if index == 4:
            get_job_result = start_child(run_job)
        time.sleep(MKDIR_PERIOD_SECONDS)
    cluster.block_traffic(["mount-0"], cluster.servers + cluster.stores)
    end_time = time.monotonic() + CUT_SECONDS
    mkdir_seconds = create_sibling(5)
    os.listdir(second / "jobs/first")
    time.sleep(max(0, end_time - time.monotonic()))
    cluster.unblock_traffic()
    os.listdir(first)
    time.sleep(2)
    stop_event.set()
    job_result, step_count = get_job_result()

    names = set(os.listdir(second / "jobs/first"))
    missing_count = sum(f"output-{index}" not in names for index in range(step_count))
    actual, expected = (job_result, missing_count, list_refused_uids(first)), ("ok", 0, [])
    print(f"expected: (job_result, missing_output_count, refused_uids)={expected}\nactual:   {actual}")
    print(f"mkdir_seconds={mkdir_seconds:.2f} is_fenced={'client was fenced' in cluster.read_log('mount-0')}")
    return actual != expected or mkdir_seconds > MAX_MKDIR_SECONDS


run_scenario(run_test, timeout=150)
