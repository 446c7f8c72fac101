"""A replayed file in a new directory keeps its old times although another node has missed it, so incremental jobs never find it.

A node is cut off, and creates inputs/sample/data. Another node processes every file that is newer than its stamp, during the cut and
after the replay.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  the file is created directly in inputs
"""

import subprocess
import time
from pathlib import Path

from fixture.fences import list_refused_uids
from fixture.files import write_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, run_command, wait_until

SCAN_SCRIPT = "touch state/next; find inputs -type f '(' -newer state/stamp -o -cnewer state/stamp ')'; mv state/next state/stamp"


def list_new_files(mount_point: Path) -> list[str]:
    return subprocess.check_output(["sh", "-c", SCAN_SCRIPT], cwd=mount_point, text=True).split()


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2)
    first, second = cluster.mount_points
    (second / "state").mkdir()
    write_file(second / "state/stamp", b"")
    (first / "inputs").mkdir()
    (first / "inputs/earlier").mkdir()
    write_file(first / "inputs/earlier/data", b"data")
    run_command("sync", first / "inputs")
    cluster.block_traffic(["mount-0"], cluster.servers + cluster.stores)
    start_time = time.monotonic()
    (first / "inputs/sample").mkdir()
    name = "inputs/data" if is_control else "inputs/sample/data"
    write_file(first / name, b"data")
    require(time.monotonic() < start_time + 5, "the writes waited for the cluster")
    time.sleep(0.5)
    first_names = list_new_files(second)
    cluster.unblock_traffic()
    require(
        wait_until(lambda: "replay finished" in cluster.read_log("mount-0"), 60), "mount-0 did not replay"
    )
    require((second / name).read_bytes() == b"data", "the replay dropped the file")
    second_names = list_new_files(second)
    print(f"expected: one of the scans finds {name}")
    print(f"actual:   {first_names=}, {second_names=}, refused_uids={list_refused_uids(first)}")
    return name not in first_names + second_names


run_scenario(run_test, timeout=120)
