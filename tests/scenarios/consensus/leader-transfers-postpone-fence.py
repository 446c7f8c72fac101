"""A dead client must be fenced although other clients cannot reach the leader. Usage: SCRIPT LOGMERGE_BINARY [--control]

Four mounts cannot reach the leader, and four cannot reach the followers. Two others are killed, and one of them
holds a file's lock. Mount 0, which reaches every node, writes that file.
With --control the second four reach every server.
"""

import threading
import time

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster

LEASE_SECONDS = 4


def main(binary, directory, is_control):
    cluster = NetworkCluster(binary, directory, mount_count=11, settings=[f"lease={LEASE_SECONDS}s"])
    write_synced_file(cluster.get_mount_point(9) / "file", b"old")
    time.sleep(LEASE_SECONDS)
    write_synced_file(cluster.get_mount_point(9) / "file", b"old")
    leader = cluster.get_leader()
    cluster.block_traffic(cluster.mounts[1:5], [leader])
    if not is_control:
        cluster.block_traffic(cluster.mounts[5:9], [server for server in cluster.servers if server != leader])
    cluster.kill_nodes(cluster.mounts[9:])
    start_time = time.monotonic()
    writer = threading.Thread(
        target=write_synced_file, args=(cluster.get_mount_point(0) / "file", b"new"), daemon=True
    )
    writer.start()
    writer.join(8 * LEASE_SECONDS)
    elapsed_seconds = time.monotonic() - start_time
    transfer_count = sum(cluster.read_log(server).count("stepping down") for server in cluster.servers)
    print("expected: the write returns after 4.4 s, and the leader stays")
    print(f"actual: is_blocked={writer.is_alive()}, {elapsed_seconds=:.1f}, {transfer_count=}")
    return elapsed_seconds > 2.5 * LEASE_SECONDS or transfer_count > 0


run_scenario(main)
