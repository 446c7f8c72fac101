"""A mount that gets its new credentials late is fenced although nobody waits for it, if a forced rotation causes an election.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the leader gets its credentials together with the other servers.
"""

import os
import shutil
import time

from fixture.files import try_call, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, wait_until

LEASE_SECONDS = 4


def run_test(binary, directory, is_control):
    settings = [f"lease={LEASE_SECONDS}s", "commit_interval=1h"]
    cluster = NetworkCluster(binary, directory, mount_count=1, settings=settings, is_started=False)

    def copy_credentials(node):
        destination = directory / f"{node}-config"
        shutil.copytree(directory / "credentials", destination / "credentials", dirs_exist_ok=True)
        return destination

    def count_terms():
        return sum(cluster.read_log(server).count("serving as leader") for server in cluster.servers)

    for node in cluster.servers + cluster.mounts:
        cluster.node_config_paths[node] = shutil.copy(cluster.config_path, copy_credentials(node))
    cluster.start_and_mount(*cluster.nodes)
    cluster.wait_for_health()
    path = cluster.get_mount_point(0) / "file"
    write_synced_file(path, b"")
    descriptor = os.open(path, os.O_WRONLY)
    os.write(descriptor, b"result")

    leader, term_count = cluster.get_leader(), count_terms()
    cluster.check_command("credentials", "rotate", "--force")
    for server in cluster.servers:
        if is_control or server != leader:
            copy_credentials(server)
    if not is_control:
        require(wait_until(lambda: count_terms() > term_count, 20, 0.01), "no other server became the leader")
        copy_credentials(leader)
    time.sleep(3 * LEASE_SECONDS)
    copy_credentials("mount-0")
    result = try_call(os.fsync, descriptor)
    fence_count = cluster.count_fences("mount-0")
    print(f"expected: result='ok' fence_count=0\nactual:   {result=} {fence_count=}")
    return (result, fence_count) != ("ok", 0)


run_scenario(run_test)
