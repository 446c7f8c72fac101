"""Commits that wait for the witnesses' disks get their healthy mount fenced. Usage: SCRIPT LOGMERGE_BINARY [--control]

The stores' file system is frozen when two commits have written their blocks and not their positions. A pause of the servers
for 0.1 s provides that timing. The mount then writes a file, which another mount reads.
With --control the freeze precedes the two commits, so that their block writes stall instead.
"""

import os
import signal
import threading
import time
from pathlib import Path

from fixture.files import try_call
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.outages import run_outage
from fixture.processes import run_command

LEASE_SECONDS = 3
ROUND_COUNT = 3


def main(binary: str, directory: Path, is_control: bool) -> bool:
    settings = [f"lease={LEASE_SECONDS}s"]
    cluster = NetworkCluster(binary, directory, mount_count=2, settings=settings, is_started=False)
    image_path, disk_path = directory / "disk.image", directory / "disk"
    run_command("mkfs.ext4", "-q", "-b", 4096, image_path, "512M")
    run_command("mount", "--mkdir", "-o", "loop", image_path, disk_path)
    for store in cluster.stores:
        run_command("mv", cluster.get_path(store), disk_path)
        run_command("mount", "--mkdir", "--bind", disk_path / store, cluster.get_path(store))
    cluster.start_and_mount(*cluster.nodes)
    paths = [cluster.get_mount_point(0) / f"log-{index}" for index in range(2)]
    descriptors = [os.open(path, os.O_CREAT | os.O_WRONLY | os.O_SYNC) for path in paths]

    def start_fault() -> None:
        for descriptor in descriptors:
            os.write(descriptor, b"line\n")
        if is_control:
            run_command("fsfreeze", "-f", disk_path)
        cluster.signal_nodes(cluster.servers, signal.SIGSTOP)
        for descriptor in descriptors:
            threading.Thread(target=try_call, args=(os.write, descriptor, b"line\n"), daemon=True).start()
            time.sleep(0.05)
        if not is_control:
            run_command("fsfreeze", "-f", disk_path)
        cluster.signal_nodes(cluster.servers, signal.SIGCONT)

    def end_fault() -> None:
        run_command("fsfreeze", "-u", disk_path)

    print("expected: stalled store disks fence no healthy mount")
    for round_index in range(ROUND_COUNT):
        cluster.wait_for_health()
        cluster.check_command("merge", "wait")
        if run_outage(cluster, f"job-{round_index}", start_fault, end_fault, 3 * LEASE_SECONDS):
            return True
    return False


run_scenario(main, uses_tmpfs=True)
