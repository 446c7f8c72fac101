"""A client commits a `chown` and dies before its announcement, so the new owner's `fchmod` on another node fails with EPERM.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the announcement reaches the lock shard before the client dies.
"""

import os

from fixture.files import try_call, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, start_child, start_process, wait_for_exit, wait_until

NEW_UID = 1234


def are_shards_moved(status):
    [server], [shard_server] = status["servers"], status["shard_servers"]
    return server["load"]["shards"] == 0 and shard_server["load"]["shards"] > 0


def run_test(binary, directory, is_control):
    settings = ["lease=5s", "commit_interval=100ms", "tunnel_limit=0"]
    # With one server, which has no follower, the shard server hosts every shard.
    cluster = NetworkCluster(
        binary, directory, server_count=1, shard_server_count=1, settings=settings, store_capacity="256MiB"
    )
    local, remote, observer = cluster.mount_points
    require(wait_until(lambda: are_shards_moved(cluster.get_status()), 40), "the shards did not move")
    write_synced_file(remote / "file", b"data")
    descriptor = os.open(local / "file", os.O_RDONLY)
    # Takes the inode's lock, so that the `chown` waits only for its announcement.
    remote_descriptor = os.open(remote / "file", os.O_RDONLY)
    os.utime(remote_descriptor)
    os.fsync(remote_descriptor)
    commit_count = cluster.get_status()["commit_count"]
    if not is_control:
        cluster.block_traffic(["mount-1"], cluster.shard_servers)
    caller_id = start_process(os.fchown, remote_descriptor, NEW_UID, -1)
    require(
        wait_until(lambda: cluster.get_status()["commit_count"] > commit_count, 20), "nothing was committed"
    )
    if is_control:
        require(wait_for_exit(caller_id, 20) == 0, "the chown failed")
    cluster.kill_nodes(["mount-1"])
    require((observer / "file").stat().st_uid == NEW_UID, "the chown was not committed")
    result = start_child(lambda: try_call(os.fchmod, descriptor, 0o600), uid=NEW_UID)()
    print(f"expected: the new owner's fchmod succeeds\nactual:   {result}")
    return result != "ok"


run_scenario(run_test, timeout=90)
