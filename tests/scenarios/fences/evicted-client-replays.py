"""A client that learned of its fence before `clients evict` replays its changes after that eviction.

A node that reaches the servers but no store is fenced with an uncommitted removal. The operator evicts it to give that change up.
Another node then finds the file and syncs it. When the stores are reachable again, the evicted node removes the file.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  the node is cut off from the servers too, so it learns of its fence after the eviction
"""

import os
import time
from pathlib import Path

from fixture.fences import find_client_id, list_refused_uids
from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, wait_until


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2)
    first, second = cluster.mount_points
    client_id = find_client_id(cluster, first)
    (first / "job").mkdir()
    for name in ("old", "input"):
        write_synced_file(first / "job" / name, b"synced data")
    (first / "job/old").unlink()
    os.system(f"sync -f {first}")

    cluster.block_traffic(["mount-0"], cluster.stores + (cluster.servers if is_control else []))
    (first / "job/input").unlink()
    (first / "job/done").write_bytes(b"")
    names_after_fence = sorted(os.listdir(second / "job"))
    require(names_after_fence == ["input"], f"the changes were committed ({names_after_fence=})")
    time.sleep(2)
    print(cluster.check_command("clients", "evict", client_id))
    time.sleep(11)
    descriptor = os.open(second / "job/input", os.O_RDONLY)
    os.fsync(descriptor)
    os.close(descriptor)

    cluster.unblock_traffic()
    require(
        wait_until(lambda: "replay finished" in cluster.read_log("mount-0"), 60), "mount-0 did not rejoin"
    )
    actual = (sorted(os.listdir(second / "job")), list_refused_uids(first))
    print(f"expected: (names, refused_uids)={(['input'], [0])}\nactual:   {actual}")
    return actual != (["input"], [0])


run_scenario(run_test, timeout=150)
