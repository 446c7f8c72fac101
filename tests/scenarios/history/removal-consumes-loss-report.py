"""The implicit commit of an `unlink` uses up the report of a loss, so the process's next `fsync` succeeds.

A process with an fcntl lock writes an output and removes a temporary file, ignoring the result as `rm -f` does. Its node is cut off
for 12 s, and another node creates the same output, so the replay drops both changes. The process then syncs its open state file.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  the process does not remove the temporary file
"""

import fcntl
import os
from pathlib import Path

from fixture.fences import list_refused_uids
from fixture.files import read_file, try_call, write_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, start_child, wait_until


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2)
    first, second = cluster.mount_points
    (first / "job").mkdir()
    for name in ("earlier", "temporary"):
        write_synced_file(first / "job" / name, b"temporary")

    def run_job() -> tuple[str, str]:
        descriptor = os.open(first / "job/state", os.O_WRONLY | os.O_CREAT)
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        os.unlink(first / "job/earlier")  # Obtains the credit for removals.
        os.fsync(descriptor)
        (directory / "synced").touch()
        wait_until((directory / "cut-off").exists, 30, 0.01)
        write_file(first / "job/output", b"first")
        (directory / "written").touch()
        unlink_result = "omitted" if is_control else try_call(os.unlink, first / "job/temporary")
        wait_until((directory / "rejoined").exists, 60)
        return unlink_result, try_call(os.fsync, descriptor)

    get_results = start_child(run_job)
    require(wait_until((directory / "synced").exists, 30, 0.01), "the job did not start")
    cluster.block_traffic(["mount-0"], cluster.servers + cluster.stores)
    (directory / "cut-off").touch()
    require(wait_until((directory / "written").exists, 5), "the job did not write its output")
    write_synced_file(second / "job/output", b"second")
    cluster.unblock_traffic()
    require(
        wait_until(lambda: "replay finished" in cluster.read_log("mount-0"), 40), "mount-0 did not rejoin"
    )
    (directory / "rejoined").touch()
    unlink_result, fsync_result = get_results()
    require(read_file(second / "job/output") == b"second", "the output was not lost")

    print("expected: fsync_result='EIO'")
    print(f"actual:   {fsync_result=} {unlink_result=} refused_uids={list_refused_uids(first)}")
    return fsync_result == "ok"


run_scenario(run_test, timeout=120)
