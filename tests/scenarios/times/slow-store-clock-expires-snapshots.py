"""One store's clock is behind. An outage of another store then makes a daily schedule replace its snapshots.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  default     another store is down for 45 s
  --control   every clock is correct
Needs libfaketime, which moves only that process's wall clock.
"""

import glob
import time
from pathlib import Path

from fixture.files import write_synced_file
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.loopback_cluster import LoopbackCluster
from fixture.operator_fixtures import list_snapshots
from fixture.processes import log_message, require, wait_until

DOWN_SECONDS = 45


class SkewedCluster(LoopbackCluster):
    def build_launcher(self, node):
        library_paths = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
        require(bool(library_paths), "libfaketime is not installed")
        if node != "store-0" or IS_CONTROL:
            return []
        variables = [
            "FAKETIME=-30d",
            "FAKETIME_DONT_FAKE_MONOTONIC=1",
            "FAKETIME_DISABLE_SHM=1",
            "NO_FAKE_STAT=1",
        ]
        return ["env", f"LD_PRELOAD={library_paths[0]}", *variables]


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = SkewedCluster(binary, directory)
    cluster.start_nodes(cluster.servers + cluster.stores)
    cluster.wait_for_health()
    mount_point = cluster.start_mount(0)
    write_synced_file(mount_point / "result", b"data")
    cluster.check_command("snapshot", "schedule", "set", "daily", "--every", "1day", "--keep", "2")

    def list_names():
        return [snapshot["name"] for snapshot in list_snapshots(cluster)]

    require(wait_until(list_names, 10), "the schedule created no snapshot")
    cluster.check_command("merge", "wait")
    (first_name,) = list_names()
    (mount_point / "result").unlink()
    cluster.stop_nodes("store-1")
    time.sleep(DOWN_SECONDS)
    write_synced_file(mount_point / "new", b"data")
    log_message(
        f"store-1 is down: {list_names()}; age of a new file: {time.time() - (mount_point / 'new').stat().st_mtime:.1f} s"
    )
    cluster.start_nodes(["store-1"])
    time.sleep(13)
    cluster.check_command("merge", "wait")
    time.sleep(1)
    print(f"expected: {first_name} remains for two days")
    print(f"actual:   {list_names()}")
    return first_name not in list_names()


run_scenario(run_test, timeout=200)
