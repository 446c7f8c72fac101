"""A store refuses a capacity of the size of its `blocks` file. Usage: SCRIPT LOGMERGE_BINARY [--control]

With --control the capacity is twice that size.
"""

from fixture.files import generate_contents, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import wait_until

ZONE_BYTES = 4 << 20


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(binary, directory, mount_count=1, store_capacity="256MiB")
    write_synced_file(cluster.get_mount_point(0) / "file", generate_contents("file", 40 << 20))
    cluster.wait_for_health()
    cluster.stop_nodes("store-0")
    zone_count = -(-(cluster.get_path("store-0") / "blocks").stat().st_size // ZONE_BYTES)
    cluster.set_capacity(0, zone_count * ZONE_BYTES * (2 if is_control else 1))
    cluster.start_nodes(["store-0"])
    has_exited = wait_until(cluster.processes["store-0"].poll, 20) is not None
    print(
        f"expected: the store runs\nactual:   {has_exited=}, {cluster.read_log('store-0').splitlines()[-1]}"
    )
    return has_exited


run_scenario(run_test)
