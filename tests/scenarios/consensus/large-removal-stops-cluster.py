"""Removing one large file stops every client if its commit record needs over 0.18 leases to reach the followers.

Usage: SCRIPT LOGMERGE_BINARY [--control]
Each server sends at a limited rate. With --control the file has a tenth of the chunks, on the same network.
"""

import os
import time

from fixture.files import write_synced_file
from fixture.isolation import run_scenario, skip_without_queue_discipline
from fixture.network_cluster import NetworkCluster
from fixture.processes import run_command, run_in_child, start_process

CHUNK_COUNT, MBIT_PER_SECOND, LEASE_SECONDS = 200000, 30, 3
TIMEOUT_SECONDS = 45


def run_test(binary, directory, is_control):
    # With inline_data_limit=0, a byte in each chunk of 128 KiB gives the blocks of a dense file without its disk space.
    settings = ["inline_data_limit=0", "intent_record_limit=0", f"lease={LEASE_SECONDS}s"]
    cluster = NetworkCluster(binary, directory, mount_count=2, settings=settings)
    large_path, other_directory = cluster.get_mount_point(0) / "large", cluster.get_mount_point(1) / "other"
    other_directory.mkdir()
    descriptor = os.open(large_path, os.O_WRONLY | os.O_CREAT)
    for index in range(CHUNK_COUNT // (10 if is_control else 1)):
        os.pwrite(descriptor, b"x", index << 17)
    os.fsync(descriptor)
    os.close(descriptor)
    cluster.check_command("merge", "wait")
    for server in cluster.servers:
        command = f"tc qdisc add dev eth0 root tbf rate {MBIT_PER_SECOND}mbit burst 128k latency 20ms"
        run_command(*cluster.build_launcher(server), *command.split())
    write_synced_file(other_directory / "before", b"x")
    start_process(os.unlink, large_path)
    end_time, longest_seconds = time.monotonic() + 20, 0
    while (start_time := time.monotonic()) < end_time:
        run_in_child(lambda: write_synced_file(other_directory / str(start_time), b"x"), TIMEOUT_SECONDS)
        longest_seconds = max(longest_seconds, time.monotonic() - start_time)
    term_count = sum(cluster.read_log(server).count("became the leader") for server in cluster.servers)
    status = cluster.get_status()
    print("expected: an unrelated fsync on another mount waits for a few seconds at most")
    print(
        f"actual:   longest_seconds={longest_seconds:.1f} term_count={term_count} healthy={status['healthy']} "
        f"fence_counts={[cluster.count_fences(mount) for mount in cluster.mounts]} problems={status.get('problems')}"
    )
    return longest_seconds >= TIMEOUT_SECONDS


skip_without_queue_discipline(*"tbf rate 1mbit burst 128k latency 20ms".split())
run_scenario(run_test)
