"""If another node fills the file system during a fence, the replay drops changes for which the fenced node had reserved the space.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  the other node only lists the directory
"""

import os
import time
from pathlib import Path

from fixture.fences import list_refused_uids
from fixture.files import try_call, write_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, start_process, wait_for_exit, wait_until
from fixture.small_stores import fill_file_system

DATA = os.urandom(1 << 19)


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2, store_capacity="256MiB")
    first, second = cluster.mount_points
    # The filler changes no directory that the job reads.
    filler = second / "filler"
    filler.mkdir()
    (first / "job").mkdir()
    write_synced_file(first / "job/first-output", DATA)
    cluster.block_traffic(["mount-0"], cluster.servers + cluster.stores)
    writer_id = start_process(write_file, first / "job/output", DATA)
    require(wait_for_exit(writer_id, 5) == 0, "the write waited for the cluster")
    os.listdir(second / "job")
    if not is_control:
        fill_file_system(filler)
        cluster.check_command("merge", "wait")
        file_index = 0
        while try_call(write_synced_file, filler / f"small-{file_index}", os.urandom(1 << 16)) == "ok":
            file_index += 1
    time.sleep(3)
    cluster.unblock_traffic()
    require(
        wait_until(lambda: "replay finished" in cluster.read_log("mount-0"), 90), "mount-0 did not rejoin"
    )

    has_output = (second / "job/output").exists() and (second / "job/output").read_bytes() == DATA
    actual = (has_output, list_refused_uids(first))
    print(f"expected: (has_output, refused_uids)={(True, [])}\nactual:   {actual}")
    return actual != (True, [])


run_scenario(run_test, timeout=200)
