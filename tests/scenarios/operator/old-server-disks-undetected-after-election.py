"""Servers on old copies of their directories must stop serving when the first store is up.

Usage: SCRIPT LOGMERGE_BINARY [--control]

The servers start on a cold backup before the stores do, and the leader is restarted once.
With --control the leader is not restarted.
"""

import time

from fixture.files import generate_contents, write_synced_file
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import log_message, wait_until

FILE_COUNT = 50
FILE_SIZE_BYTES = 200_000


def main(binary, directory, is_control):
    cluster = NetworkCluster(
        binary, directory, settings=["lease=4s"], store_capacity="1GiB", is_started=False
    )
    mount_point = cluster.get_path("mount-0")
    cluster.start_and_mount(*cluster.servers, *cluster.stores, "mount-0")
    write_synced_file(mount_point / "before", b"before the backup")
    cluster.check_command("merge", "wait")
    cluster.stop_nodes("mount-0")
    cluster.stop_nodes(*cluster.servers, *cluster.stores)
    for node in cluster.servers:
        cluster.copy_directory(node, f"backup-{node}")

    cluster.start_and_mount(*cluster.servers, *cluster.stores, "mount-0")
    for index in range(FILE_COUNT):
        write_synced_file(mount_point / f"after-{index}", generate_contents(str(index), FILE_SIZE_BYTES))
    cluster.wait_for_health()
    cluster.stop_nodes("mount-0")
    cluster.stop_nodes(*cluster.servers, *cluster.stores)

    log_message("starting the servers on the backup")
    for node in cluster.servers:
        cluster.copy_directory(node, f"current-{node}")
        cluster.copy_directory(f"backup-{node}", node)
    cluster.start_and_mount(*cluster.servers)
    if not wait_until(
        lambda: all(
            server["caught_up"] for server in cluster.get_status().get("servers", [{"caught_up": False}])
        ),
        30,
    ):
        raise RuntimeError("the servers elected no leader (timeout=30 s)")
    if not IS_CONTROL:
        leader = f"server-{cluster.get_status()['leader']}"
        log_message(f"restarting {leader}")
        cluster.stop_nodes(leader)
        cluster.start_and_mount(leader)
    time.sleep(3)
    cluster.start_and_mount(*cluster.stores)
    time.sleep(12)
    status = cluster.get_status()
    is_serving = status["leader"] is not None
    summary = {key: status.get(key) for key in ("leader", "healthy", "last_rollback_time", "problems")}
    if is_serving:
        cluster.start_and_mount("mount-0")
        log_message(f"files on the mount: {sorted(path.name for path in mount_point.iterdir())}")
        for index in range(FILE_COUNT):
            write_synced_file(
                mount_point / f"new-{index}", generate_contents(f"new-{index}", FILE_SIZE_BYTES)
            )
        cluster.stop_nodes("mount-0")
        code, output = cluster.run_admin("fsck", "--read-data", timeout=60)
        log_message(f"after {FILE_COUNT} new fsynced files, fsck exits {code}: {output[-400:]}")

    log_message(
        "starting the servers on their current directories, as step 1 of the rollback section advises"
    )
    cluster.stop_nodes(*cluster.servers, *cluster.stores)
    for node in cluster.servers:
        cluster.copy_directory(f"current-{node}", node)
    cluster.start_and_mount(*cluster.servers, *cluster.stores)
    time.sleep(12)
    fsck_code, fsck_output = cluster.run_admin("fsck", "--read-data", "--timeout", "10s", timeout=90)
    print(
        "expected: no leader on the backup (`commits may be lost`); then fsck exits 0 on the current directories"
    )
    print(f"actual: on the backup {summary}")
    print(f"actual: on the current directories fsck exits {fsck_code}: {fsck_output[-500:]}")
    return int(is_serving)


run_scenario(main)
