"""A leadership transfer that cannot succeed fences every mount. Usage: SCRIPT LOGMERGE_BINARY [--control]

One follower is down. A firewall rule drops all packets to the leader's port for three leases. The only mount holds
a file lock and has an uncommitted write, and nobody waits for it.
With --control the follower is running.
"""

import fcntl
import os
import time
from pathlib import Path

from fixture.files import try_call, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import run_command

LEASE_SECONDS = 10


def main(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=1)
    path, leader = cluster.get_mount_point(0) / "file", cluster.get_leader()
    write_synced_file(path, b"")
    if not is_control:
        cluster.stop_nodes(next(server for server in cluster.servers if server != leader))
    time.sleep(1.5 * LEASE_SECONDS)
    descriptor = os.open(path, os.O_WRONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    os.write(descriptor, b"result\n")
    launcher = cluster.build_launcher(leader)
    table = "table ip port {\nchain input {\ntype filter hook input priority 0;\ntcp dport 7400 drop\n}\n}\n"
    run_command(*launcher, "nft", "-f", "-", stdin_text=table)
    time.sleep(3 * LEASE_SECONDS)
    run_command(*launcher, "nft", "delete table ip port")
    fsync_result, contents = try_call(os.fsync, descriptor), try_call(path.read_bytes)
    for line in cluster.read_log(leader).splitlines():
        if any(text in line for text in ("became the leader", "fencing a client", "stepping down")):
            print(line[:170])
    fence_count = cluster.count_fences("mount-0")
    print("expected: a mount that nobody waits for is not fenced within 18 leases")
    print(f"actual: {fsync_result=}, {contents=}, {fence_count=}")
    return fence_count > 0


run_scenario(main)
