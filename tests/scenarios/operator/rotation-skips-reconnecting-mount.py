"""A mount that is reconnecting during `credentials rotate` must keep its acknowledged writes.

Usage: SCRIPT LOGMERGE_BINARY [--control]
The leader is restarted during the command, and one mount's packets to the servers are dropped until the command returns,
well within its lease. It gets its file three leases late. With --control the servers are not restarted and nothing is dropped.
"""

import os
import shutil
import time

from fixture.files import read_file, try_call, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import log_message, start_process, wait_for_exit

LEASE_SECONDS = 5


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(
        binary, directory, mount_count=1, settings=[f"lease={LEASE_SECONDS}s"], store_capacity="1GiB"
    )

    def copy_credentials():
        shutil.copytree(directory / "credentials", directory / "remote" / "credentials", dirs_exist_ok=True)

    copy_credentials()
    cluster.node_config_paths["mount-1"] = shutil.copy(cluster.config_path, directory / "remote")
    cluster.start_and_mount("mount-1")
    reader_path, writer_path = (cluster.get_mount_point(index) / "file" for index in range(2))
    write_synced_file(writer_path, b"")
    descriptor = os.open(writer_path, os.O_WRONLY)
    if not is_control:
        leader = cluster.get_leader()
        cluster.block_traffic(["mount-1"], cluster.servers)
        cluster.stop_nodes(leader)
        cluster.start_nodes([leader])
    os.write(descriptor, b"result")
    output = cluster.check_command("credentials", "rotate")
    log_message(output)
    time.sleep(LEASE_SECONDS / 10 + 0.1)
    cluster.unblock_traffic()
    reader_id = start_process(read_file, reader_path)
    time.sleep(3 * LEASE_SECONDS)
    copy_credentials()
    wait_for_exit(reader_id, 30)
    result = try_call(os.fsync, descriptor)
    contents, fence_count = read_file(reader_path), sum(map(cluster.count_fences, cluster.mounts))
    print(f"expected: result='ok' fence_count=0\nactual:   {result=} {fence_count=} {contents=}")
    return (result, fence_count) != ("ok", 0)


run_scenario(run_test, uses_tmpfs=True)
