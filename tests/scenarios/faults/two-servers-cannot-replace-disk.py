"""With two servers, the documented replacement of a disk stops the cluster until a rollback is confirmed.

Usage: two-servers-cannot-replace-disk.py LOGMERGE_BINARY [--control]
Default settings. A follower is stopped, and started on an empty directory 5 s later. With --control it keeps its directory.
"""

import time

from fixture.files import write_synced_file
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.loopback_cluster import LoopbackCluster
from fixture.processes import wait_until


def run_test(binary, directory, is_control):
    cluster = LoopbackCluster(binary, directory, server_count=2)
    cluster.start_and_mount(*cluster.servers, *cluster.stores, "mount-0")
    write_synced_file(cluster.get_path("mount-0") / "file", b"data")
    cluster.wait_for_health()
    follower = f"server-{1 - cluster.get_status()['leader']}"
    cluster.stop_nodes(follower)
    if not IS_CONTROL:
        cluster.erase_directory(follower)
    time.sleep(5)
    cluster.start_and_mount(follower)
    is_healthy = wait_until(lambda: cluster.get_status()["healthy"], 45)
    print(f"expected: the server copies the state, is_healthy=True\nactual:   is_healthy={is_healthy}")
    if not is_healthy:
        print(cluster.run_admin("status")[1], cluster.run_admin("recover")[1], sep="\n")
    return int(not is_healthy)


run_scenario(run_test)
