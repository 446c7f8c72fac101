"""While the disk of one store hangs, deleted files free no space: an empty file system fails every write with ENOSPC.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--drain]
The file system is filled, store-0's disk is frozen with fsfreeze, and every file is removed.
With --control store-0 is killed instead. With --drain there are four stores, and the operator then drains store-0.
"""

import os
import sys
import time

from fixture.files import try_call, write_synced_file
from fixture.isolation import run_scenario
from fixture.loopback_cluster import LoopbackCluster
from fixture.processes import log_message, require, run_command, run_shell
from fixture.small_stores import fill_file_system

LEASE_SECONDS, OBSERVATION_LEASES = 2, 5
WRITE_BYTES = 1 << 20


def run_test(binary, directory, is_control):
    cluster = LoopbackCluster(
        binary,
        directory,
        store_capacity="256MiB",
        mount_count=1,
        store_count=3 + ("--drain" in sys.argv),
        settings=[f"lease={LEASE_SECONDS}s"],
    )
    image_path, disk_path = directory / "disk.image", directory / "disk"
    run_command("mkfs.ext4", "-q", "-b", 4096, image_path, "512M")
    run_command("mount", "--mkdir", "-o", "loop", image_path, disk_path)
    run_command("mv", cluster.get_path("store-0"), disk_path)
    run_command("mount", "--mkdir", "--bind", disk_path / "store-0", cluster.get_path("store-0"))
    cluster.start_and_mount(*cluster.nodes)
    mount_point = cluster.get_mount_point(0)
    log_message(f"written_mib={fill_file_system(mount_point) >> 20}")
    cluster.wait_for_health()
    if is_control:
        cluster.kill_nodes(["store-0"])
    run_command("fsfreeze", "-f", disk_path)
    try:
        require(run_shell(f"rm {mount_point}/* && sync {mount_point}", 60)[0] == 0, "rm failed")
        merge_result = cluster.run_admin("merge", "wait", "--timeout", f"{5 * LEASE_SECONDS}s")
        if "--drain" in sys.argv:
            log_message(f"drain_result={cluster.run_admin('stores', 'drain', 0, timeout=30)}")
        deadline, results = time.monotonic() + OBSERVATION_LEASES * LEASE_SECONDS, []
        while time.monotonic() < deadline and "ok" not in results:
            results.append(try_call(write_synced_file, mount_point / "new", os.urandom(WRITE_BYTES)))
            time.sleep(LEASE_SECONDS / 4)
        print(cluster.check_command("status"), run_shell(f"df -m {mount_point}")[1], sep="\n")
    finally:
        run_command("fsfreeze", "-u", disk_path)
    time.sleep(LEASE_SECONDS)
    thawed_result = try_call(write_synced_file, mount_point / "new", os.urandom(1 << 20))
    print(
        f"expected: `merge wait` returns, and a write of {WRITE_BYTES >> 20} MiB to the empty file system succeeds"
    )
    print(f"actual:   {merge_result=} {results=} {thawed_result=}")
    return "ok" not in results or merge_result[0] != 0


run_scenario(run_test, timeout=290, uses_tmpfs=True)
