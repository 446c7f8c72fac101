"""A shard that moves while it starts its reservation aborts its host with a failed assertion.

Usage: reservation-assertion-aborts-shard-server.py LOGMERGE_BINARY [--control]
The standard error of shard-1 is a full pipe, which delays the warning before start_reservation. Meanwhile a pause of
shard-1 moves the shard to the leader, which asks for a handover. With --control, there is no pause.
"""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, send_signal, wait_until


def count_shards(cluster: NetworkCluster, node: str) -> int:
    servers = cluster.get_status().get("shard_servers", [])
    return sum(
        server["load"]["shards"]
        for server in servers
        if server["address"].startswith(f"{cluster.addresses[node]}:")
    )


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(
        binary,
        directory,
        mount_count=6,
        server_count=1,
        shard_server_count=1,
        spare_nodes=["shard-1"],
        settings=["lease=30s"],
    )
    require(wait_until(lambda: count_shards(cluster, "shard-0"), 60), "shard-0 has no shard")
    read_end, write_end = os.pipe()
    os.set_blocking(write_end, False)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(write_end, b"\n" * 4096)
    os.set_blocking(write_end, True)
    process = subprocess.Popen(
        cluster.build_command("shard-1", "shard-server", "--listen", f"{cluster.addresses['shard-1']}:7402"),
        stderr=write_end,
        env={**os.environ, "RUST_LOG": "logmerge_server=warn", "RUST_BACKTRACE": "0"},
    )
    require(wait_until(lambda: count_shards(cluster, "shard-1"), 20), "shard-1 has no shard")
    # Each mount has its own inode group, so every shard has locks.
    for index in range(6):
        (cluster.get_mount_point(index) / f"file-{index}").write_text("data")
    time.sleep(3)
    # No handover is possible for a client that has failed together with the shard's host.
    cluster.kill_nodes(["mount-1", "shard-0"])
    time.sleep(12)
    if not is_control:
        # A pause of over a tenth of a lease makes the leader take the shard.
        send_signal(process.pid, signal.SIGSTOP)
        map_count = cluster.read_log("server-0").count('"shard_map"')
        require(
            wait_until(lambda: cluster.read_log("server-0").count('"shard_map"') > map_count, 15),
            "the shard did not move",
        )
        process.send_signal(signal.SIGCONT)
    time.sleep(4)
    os.set_blocking(read_end, False)
    output = b""
    for _ in range(30):
        with contextlib.suppress(BlockingIOError):
            output += os.read(read_end, 1 << 20)
        time.sleep(0.1)
    print(output.decode().strip())
    print("expected: shard-1 keeps running")
    print(f"actual:   exit_status={process.poll()}")
    return process.poll() is not None


run_scenario(run_test)
