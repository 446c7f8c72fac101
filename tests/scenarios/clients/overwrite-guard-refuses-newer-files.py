"""After a fence, files that are newer than the fence cannot be overwritten unless this mount's open created them.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the fenced mount creates the file.
"""

from pathlib import Path

from fixture.files import get_result, write_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, run_command, wait_until


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    settings = ["lease=3s", "commit_interval=1h"]
    cluster = NetworkCluster(binary, directory, mount_count=2, store_capacity="256MiB", settings=settings)
    local, remote = cluster.mount_points
    run_command("touch", local / "lost")
    cluster.block_traffic(["mount-0"], cluster.servers + cluster.stores)
    require(not (remote / "lost").exists(), "the change was not lost")
    cluster.unblock_traffic()
    require(wait_until(lambda: cluster.count_fences("mount-0"), 60), "mount-0 was not fenced")
    write_synced_file((local if is_control else remote) / "new", b"first")
    result = get_result(write_file, local / "new", b"second")
    print(f"expected: result='success'\nactual:   {result=}")
    return result != "success"


run_scenario(run_test, timeout=90)
