"""A replayed write keeps its old mtime although another node has read the old contents since, so make never rebuilds the output.

A node is cut off for 15 s, and overwrites a source file. Another node builds an output from the old contents. After the replay it
compares the times again, as make does.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  the node is not cut off
"""

import time
from pathlib import Path

from fixture.fences import list_refused_uids
from fixture.files import write_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, run_command

CUT_SECONDS = 15
BUILD_SCRIPT = 'cd "$1"; if [ ! -e output ] || [ source -nt output ]; then cp source output; fi; sync output'


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2)
    first, second = cluster.mount_points
    # The truncation obtains the credit that the one during the cut needs.
    write_file(first / "source", b"older")
    write_file(first / "source", b"old")
    run_command("sync", first / "source")
    if not is_control:
        cluster.block_traffic(["mount-0"], cluster.servers + cluster.stores)
    end_time = time.monotonic() + CUT_SECONDS
    write_file(first / "source", b"new")
    require(time.monotonic() < end_time - 10, "the write waited for the cluster")
    run_command("sh", "-c", BUILD_SCRIPT, "sh", second)
    time.sleep(max(0, end_time - time.monotonic()))
    cluster.unblock_traffic()
    run_command("sync", first / "source", check=False)

    run_command("sh", "-c", BUILD_SCRIPT, "sh", second)
    source, output = (second / "source").read_bytes(), (second / "output").read_bytes()
    output_lead_seconds = (second / "output").stat().st_mtime - (second / "source").stat().st_ctime
    print("expected: the output has the source's contents after the second build")
    print(
        f"actual:   {source=}, {output=}, {output_lead_seconds=:.1f}, refused_uids={list_refused_uids(first)}"
    )
    return source != output


run_scenario(run_test, timeout=120)
