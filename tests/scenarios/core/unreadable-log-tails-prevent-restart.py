"""Servers and stores must start if the unused end of each log is unreadable, as ext4 on Linux 7.3 leaves it after a failed write."""

import os
from pathlib import Path

from fixture.faulty_disk import BLOCK_BYTES, FaultyDisk
from fixture.files import read_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.loopback_cluster import LoopbackCluster
from fixture.processes import require, run_in_child

READ_TIMEOUT, TAIL_BYTES = 40, 100 * BLOCK_BYTES


class FaultyDiskCluster(LoopbackCluster):
    disks: dict[str, FaultyDisk] = {}

    def format_node(self, node: str) -> None:
        self.disks[node] = FaultyDisk(self.get_path(node), 64 << 20)
        self.get_path(node).chmod(0o700)
        super().format_node(node)

    def append_tail(self, node: str, is_unreadable: bool) -> None:
        path = max([*self.get_path(node).glob("raft-log-*"), *self.get_path(node).glob("blocks")])
        start_offset = -(-path.stat().st_size // BLOCK_BYTES) * BLOCK_BYTES
        with open(path, "r+b") as file:
            os.pwrite(file.fileno(), bytes(TAIL_BYTES), start_offset)
        for offset in range(start_offset, start_offset + TAIL_BYTES, BLOCK_BYTES) if is_unreadable else []:
            self.disks[node].make_sector_unreadable(path, offset)


def test_restart_with_unreadable_tails(binary: Path, directory: Path, is_control: bool) -> bool:
    cluster = FaultyDiskCluster(binary, directory, mount_count=2, store_capacity="48MiB")
    cluster.start_and_mount(*cluster.nodes)
    cluster.wait_for_health()
    contents = os.urandom(100_000)
    write_synced_file(cluster.get_mount_point(1) / "synced", contents)
    cluster.wait_for_health()

    nodes = cluster.servers + cluster.stores
    cluster.kill_nodes(nodes)
    for node in nodes:
        cluster.append_tail(node, not is_control)
    cluster.start_nodes(nodes)

    path = cluster.get_mount_point(0) / "synced"
    exit_status = run_in_child(lambda: require(read_file(path) == contents, "wrong contents"), READ_TIMEOUT)
    exited_nodes = [node for node in nodes if cluster.processes[node].poll() is not None]
    print("expected: every node starts, and the synced file is read (exit_status=0)")
    print(f"actual:   exit_status={exit_status} within timeout={READ_TIMEOUT} s, {exited_nodes=}")
    return exit_status != 0 or bool(exited_nodes)


run_scenario(test_restart_with_unreadable_tails, timeout=200)
