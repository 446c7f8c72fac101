"""A plain path walk counts as a read of each ancestor's time, so another node's mkdir of a sibling drops a job's changes.

A job only creates, writes and renames files in jobs/first, by absolute path. Its node is cut off for 15 s. Another node creates
jobs/second, and lists jobs/first. No process on the first node calls stat.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  the other node creates no directory
"""

import multiprocessing
import os
import time
from pathlib import Path

from fixture.fences import list_refused_uids
from fixture.files import try_call, write_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, start_child, wait_until

CUT_SECONDS = 15


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2)
    first, second = cluster.mount_points
    os.makedirs(second / "jobs/first")
    stop_event = multiprocessing.Event()

    def replace_checkpoint(step_index: int) -> None:
        write_file(f"{first}/jobs/first/checkpoint.new", b"%d" % step_index)
        os.rename(f"{first}/jobs/first/checkpoint.new", f"{first}/jobs/first/checkpoint")
        write_file(f"{first}/jobs/first/output-{step_index}", b"data")

    def run_job() -> tuple[str, int]:
        step_count, result = 0, "ok"
        while not stop_event.wait(0.02) and (result := try_call(replace_checkpoint, step_count)) == "ok":
            step_count += 1
        return result, step_count

    get_job_result = start_child(run_job)
    time.sleep(9)
    cluster.block_traffic(["mount-0"], cluster.servers + cluster.stores)
    end_time = time.monotonic() + CUT_SECONDS
    if not is_control:
        os.mkdir(second / "jobs/second")
    os.listdir(second / "jobs/first")
    time.sleep(max(0, end_time - time.monotonic()))
    cluster.unblock_traffic()
    require(
        wait_until(lambda: "replay finished" in cluster.read_log("mount-0"), 60), "mount-0 did not rejoin"
    )
    time.sleep(1)
    stop_event.set()
    job_result, step_count = get_job_result()

    names = set(os.listdir(second / "jobs/first"))
    missing_count = sum(f"output-{index}" not in names for index in range(step_count))
    actual = (job_result, missing_count, list_refused_uids(first))
    print(f"expected: (job_result, missing_output_count, refused_uids)={('ok', 0, [])}\nactual:   {actual}")
    print(
        *(line for line in cluster.read_log("mount-0").splitlines() if "logmerge_client::replay" in line),
        sep="\n",
    )
    return actual != ("ok", 0, [])


run_scenario(run_test, timeout=150)
