"""SIGHUP, as from a closed terminal or a log rotation, stops no node and loses no uncommitted change. --control sends none."""

import signal
import time
from pathlib import Path

from fixture.files import read_file
from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.processes import require, wait_until


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_servers_and_stores(binary, directory, mount_count=0, settings=["commit_interval=1min"])
    cluster.start_nodes(["shard-0", "worker-0"])
    writer, reader = cluster.start_mount(0), cluster.start_mount(1)
    require(
        wait_until(lambda: cluster.get_status().get("shard_servers"), 60), "the shard server did not register"
    )
    require(
        wait_until(lambda: "worker" in cluster.run_admin("upgrade", "status")[1], 60),
        "the worker did not report",
    )
    (writer / "file").write_bytes(b"uncommitted")
    if not is_control:
        cluster.signal_nodes(list(cluster.processes), signal.SIGHUP)
    time.sleep(2)
    exited_nodes = [node for node, process in cluster.processes.items() if process.poll() is not None]
    contents = None if exited_nodes else read_file(reader / "file")
    print(f"expected: no node exits, and the file is intact\nactual: {exited_nodes=} {contents=}")
    return contents != b"uncommitted"


run_scenario(run_test, uses_tmpfs=True)
