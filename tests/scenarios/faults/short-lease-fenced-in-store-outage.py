"""A mount whose lease is a quarter of the servers' is fenced by a plain store outage.

Usage: short-lease-fenced-in-store-outage.py LOGMERGE_BINARY [--control]
The servers and stores have lease=40s, and the mounts still have the default of 10 s, as during a documented change of that
setting. Two stores are killed and started 25 s later. With --control every node has 10 s.
"""

from fixture.isolation import IS_CONTROL, run_scenario
from fixture.loopback_cluster import LoopbackCluster
from fixture.outages import run_outage


def run_test(binary, directory, is_control):
    cluster = LoopbackCluster(binary, directory, settings=["lease=10s" if IS_CONTROL else "lease=40s"])
    cluster.start_and_mount(*cluster.servers, *cluster.stores)
    cluster.start_and_mount("mount-0", "mount-1", options=["--set", "lease=10s"])
    cluster.wait_for_health()
    stores = cluster.stores[:2]
    print("expected: fsync='ok' contents=b'result\\n' is_lock_free=False fence_count=0")
    return int(
        run_outage(
            cluster, "job", lambda: cluster.kill_nodes(stores), lambda: cluster.start_and_mount(*stores), 25
        )
    )


run_scenario(run_test)
