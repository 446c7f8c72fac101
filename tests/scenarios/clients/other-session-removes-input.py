"""After a fence, another login session removes the input of a lost copy.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--other-node [--evict]] [--same-process [--in-place | --mapping]]
  --control       the copy is synced
  --other-node    the input is removed through another mount, and the copy is replayed
  --evict         it is not replayed, as in the other cases
  --same-process  the copying process truncates the input instead
  --in-place      it writes over the input
  --mapping       it stores over the input through a mapping
"""

import mmap
import os
import sys
from pathlib import Path

from fixture.fences import evict_mount
from fixture.files import get_result, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, run_command, wait_until


def store_through_mapping(path: Path) -> None:
    with mmap.mmap(os.open(path, os.O_RDWR), 0) as mapping:
        mapping[:3] = b"new"
        mapping.flush()


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(binary, directory, mount_count=2, settings=["commit_interval=1h"])
    local, remote = cluster.mount_points
    write_synced_file(local / "a", b"the only copy")
    if "--same-process" in sys.argv:
        (local / "b").write_bytes((local / "a").read_bytes())
    else:
        run_command("cp", local / "a", local / "b")
    if is_control:
        run_command("sync", local / "b")
    cluster.block_traffic(["mount-0"], cluster.servers + cluster.stores)
    if "--other-node" not in sys.argv or "--evict" in sys.argv:
        evict_mount(cluster, local)
    # This waits for the fence.
    (remote / "b").exists()
    cluster.unblock_traffic()
    require(wait_until(lambda: cluster.count_fences("mount-0"), 60), "mount-0 was not fenced")
    if "--in-place" in sys.argv:
        get_result(os.write, os.open(local / "a", os.O_WRONLY), b"new")
    elif "--mapping" in sys.argv:
        get_result(store_through_mapping, local / "a")
    elif "--same-process" in sys.argv:
        get_result((local / "a").write_bytes, b"")
    else:
        run_command(
            "setsid", "--wait", "rm", (remote if "--other-node" in sys.argv else local) / "a", check=False
        )
    # This waits for the rejoin.
    os.listdir(local)
    has_output = (remote / "b").exists() and (remote / "b").read_bytes() == b"the only copy"
    has_input = (remote / "a").exists() and (remote / "a").read_bytes() == b"the only copy"
    print(f"expected: the input or the output exists\nactual:   {has_input=}, {has_output=}")
    return not (has_input or has_output)


run_scenario(run_test)
