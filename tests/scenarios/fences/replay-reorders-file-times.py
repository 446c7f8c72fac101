"""A replay gives an output the current mtime and keeps the logged mtime of its later source, so make never rebuilds the output.

A node is cut off for 15 s. It builds an output, and then edits the source. Another node only reads the output. After the replay the
first node builds again.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  the other node reads an unrelated file, which also fences the node
"""

import time
from pathlib import Path

from fixture.fences import list_refused_uids
from fixture.files import write_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, run_command, wait_until

BUILD_SCRIPT = 'cd "$1"; if [ source -nt output ]; then cp source output; fi'


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2)
    first, second = cluster.mount_points
    # The truncations obtain the credit that those during the cut need.
    for name in ("unrelated", "output", "source") * 2:
        write_file(first / name, b"version 1")
    run_command("sh", "-c", BUILD_SCRIPT, "sh", first)
    run_command("sync", first / "source")
    cluster.block_traffic(["mount-0"], cluster.servers + cluster.stores)
    start_time = time.monotonic()
    write_file(first / "unrelated", b"version 2")
    write_file(first / "source", b"version 2")
    run_command("sh", "-c", BUILD_SCRIPT, "sh", first)
    time.sleep(0.5)
    write_file(first / "source", b"version 3")
    require(time.monotonic() < start_time + 5, "the writes waited for the cluster")
    (second / ("unrelated" if is_control else "output")).read_bytes()
    cluster.unblock_traffic()
    require(
        wait_until(lambda: "replay finished" in cluster.read_log("mount-0"), 60), "mount-0 did not replay"
    )
    run_command("sync", first / "source")

    output_lead_seconds = (first / "output").stat().st_mtime - (first / "source").stat().st_mtime
    run_command("sh", "-c", BUILD_SCRIPT, "sh", first)
    source, output = (second / "source").read_bytes(), (second / "output").read_bytes()
    print("expected: the source was written last, so the build copies it")
    print(
        f"actual:   {source=}, {output=}, {output_lead_seconds=:.1f}, refused_uids={list_refused_uids(first)}"
    )
    return source != output


run_scenario(run_test, timeout=120)
