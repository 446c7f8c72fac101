"""The servers must keep their Raft logs if they start while every read of their disks fails for a few seconds."""

import os
import time

from fixture.faulty_disk import FaultyDisk
from fixture.files import read_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.loopback_cluster import LoopbackCluster
from fixture.processes import require, run_in_child

FAULT_SECONDS, READ_TIMEOUT = 3, 40


class FaultyDiskCluster(LoopbackCluster):
    disks: list[FaultyDisk] = []

    def format_node(self, node):
        if node.startswith("server"):
            self.disks.append(FaultyDisk(self.get_path(node), 64 << 20))
            self.get_path(node).chmod(0o700)
        super().format_node(node)

    def set_unreadable(self, is_unreadable):
        for disk in self.disks:
            disk.unreadable_flags[:] = bytes([is_unreadable]) * len(disk.unreadable_flags)

    def restart_servers(self):
        self.kill_nodes(self.servers)
        self.start_nodes(self.servers)


def test_start_during_read_errors(binary, directory, is_control):
    cluster = FaultyDiskCluster(binary, directory, mount_count=2)
    cluster.start_and_mount(*cluster.nodes)
    cluster.wait_for_health()
    contents = os.urandom(1 << 20)
    write_synced_file(cluster.get_mount_point(1) / "synced", contents)
    cluster.wait_for_health()

    cluster.set_unreadable(not is_control)
    cluster.restart_servers()
    time.sleep(FAULT_SECONDS)
    cluster.set_unreadable(False)
    cluster.restart_servers()

    path = cluster.get_mount_point(0) / "synced"
    exit_status = run_in_child(lambda: require(read_file(path) == contents, "wrong contents"), READ_TIMEOUT)
    empty_servers = sorted({path.parent.name for path in directory.glob("server-*/*.discarded")})
    print(
        "expected: once the disks are readable, the servers resume and the synced file is read (exit_status=0)"
    )
    print(f"actual:   exit_status={exit_status} within timeout={READ_TIMEOUT} s, {empty_servers=}")
    return exit_status != 0


run_scenario(test_start_during_read_errors, timeout=200)
