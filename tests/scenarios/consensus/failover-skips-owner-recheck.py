"""After a failover, a mount keeps the old owner of an open file if it has since used 120,000 other inodes.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--directory]
Another mount's `chown` is committed, and that mount and the leader die before this mount gets the announcement.
With --control the mount uses no other inodes. With --directory the inode is an open directory.
"""

import os
import sys
import time

from fixture.files import try_call, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import (
    log_message,
    require,
    run_command,
    start_child,
    start_process,
    wait_for_exit,
    wait_until,
)

LEASE_SECONDS, NEW_UID, WRITER_COUNT, FILE_COUNT = 5, 1234, 4, 33_000


def create_files(directory):
    directory.mkdir()
    for index in range(FILE_COUNT):
        os.mknod(directory / str(index))


def run_test(binary, directory, is_control):
    settings = [f"lease={LEASE_SECONDS}s", "commit_interval=100ms"]
    cluster = NetworkCluster(binary, directory, mount_count=2, settings=settings, store_capacity="1GiB")
    local, remote = cluster.mount_points
    if "--directory" in sys.argv:
        (remote / "item").mkdir()
    else:
        write_synced_file(remote / "item", b"x")
    (local / "jobs").mkdir()
    descriptor = os.open(local / "item", os.O_RDONLY)
    # Takes the inode's lock, so that the `chown` waits only for its announcement.
    remote_descriptor = os.open(remote / "item", os.O_RDONLY)
    os.utime(remote_descriptor)
    time.sleep(1)
    if not is_control:
        for process_id in [
            start_process(create_files, local / f"jobs/{index}") for index in range(WRITER_COUNT)
        ]:
            require(wait_for_exit(process_id, 200) == 0, "the files were not created")
    log_message("files created")
    write_synced_file(local / "jobs/done", b"")
    leader, commit_count = cluster.get_leader(), cluster.get_status()["commit_count"]
    cluster.block_traffic(["mount-0"], cluster.servers)
    start_process(os.fchown, remote_descriptor, NEW_UID, -1)
    require(
        wait_until(lambda: cluster.get_status()["commit_count"] > commit_count, 30), "nothing was committed"
    )
    cluster.kill_nodes(["mount-1", leader])
    # The leader's machine is down, so its kernel retransmits no announcement.
    run_command("ip", "link", "set", "dev", leader, "down")
    cluster.unblock_traffic()
    time.sleep(LEASE_SECONDS)
    cluster.start_and_mount("mount-2")
    require((cluster.get_mount_point(2) / "item").stat().st_uid == NEW_UID, "the chown was not committed")
    require(cluster.count_fences("mount-0") == 0, "mount-0 was fenced")
    time.sleep(LEASE_SECONDS)
    result = start_child(lambda: try_call(os.fchmod, descriptor, 0o700), uid=NEW_UID)()
    print(f"expected: the new owner's fchmod succeeds\nactual:   {result}")
    return result != "ok"


run_scenario(run_test, uses_tmpfs=True)
