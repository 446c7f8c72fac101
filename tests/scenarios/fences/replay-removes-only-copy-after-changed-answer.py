"""After a changed answer, a replay still removes a file that it has created, although that has the only copy of a removed input.

A job moves its input by copy and removal, sets its flag, and removes its copy unless the other node has set a flag. The other node
sets its flag, and removes its own copy unless it finds the first flag. The first node is cut off for 15 s.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  the job moves its input by rename
"""

import os
import time
from pathlib import Path

from fixture.fences import list_refused_uids
from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, run_shell, wait_until

CUT_SECONDS = 15


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2)
    first, second = cluster.mount_points
    for name in ("first-copy", "second-copy"):
        write_synced_file(first / name, b"synced data")
    move = "mv first-copy staged" if is_control else "cp first-copy staged; rm first-copy"
    run_shell(f"cd {first}; {move}; touch first-flag; test -e second-flag || rm staged")
    cluster.block_traffic(["mount-0"], cluster.servers + cluster.stores)
    end_time = time.monotonic() + CUT_SECONDS
    run_shell(f"cd {second}; touch second-flag; test -e first-flag || rm second-copy; sync .")
    require(not (second / "second-copy").exists(), "the first node's changes were committed before the cut")
    time.sleep(max(0, end_time - time.monotonic()))
    cluster.unblock_traffic()
    require(
        wait_until(lambda: "replay finished" in cluster.read_log("mount-0"), 60), "mount-0 did not rejoin"
    )

    names = sorted(os.listdir(second))
    print(
        f"expected: one of first-copy, second-copy and staged exists\nactual:   {names=}, refused_uids={list_refused_uids(first)}"
    )
    return not {"first-copy", "second-copy", "staged"} & set(names)


run_scenario(run_test, timeout=150)
