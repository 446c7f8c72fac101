"""Mounts, stores and shard servers whose standard error is a full pipe keep serving through a failover.

A failover and a store's restart make them log. --control leaves the pipes empty.
"""

import contextlib
import os
from pathlib import Path

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.loopback_cluster import LoopbackCluster
from fixture.processes import run_in_child


def fill_pipe(descriptor: int) -> None:
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(descriptor, b"\n")


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = LoopbackCluster(binary, directory, mount_count=2, shard_server_count=1)
    piped_nodes, descriptors = cluster.mounts + cluster.stores + cluster.shard_servers, []
    for node in piped_nodes:
        os.mkfifo(directory / f"{node}.log")
        descriptors.append(os.open(directory / f"{node}.log", os.O_RDWR | os.O_NONBLOCK))
    cluster.start_and_mount(*cluster.nodes)
    cluster.wait_for_health()
    writer, reader = cluster.mount_points
    write_synced_file(writer / "before", b"1")
    for descriptor in [] if is_control else descriptors:
        fill_pipe(descriptor)

    def use_mounts() -> int:
        write_synced_file(writer / "after", bytes(200_000))
        return int((reader / "after").read_bytes() != bytes(200_000))

    cluster.kill_nodes([cluster.get_leader(), "store-0", "store-1"])
    cluster.start_nodes(["store-0"])
    # The supervisor reads the logs of a failed run.
    for node in piped_nodes:
        (directory / f"{node}.log").unlink()
    exit_status = run_in_child(use_mounts, 60)
    print(f"expected: a write, an fsync and a remote read succeed (exit_status=0)\nactual: {exit_status=}")
    return exit_status != 0


run_scenario(run_test, uses_tmpfs=True, timeout=200)
