"""After a store's address changes, `status` reports for ever that each idle mount cannot reach it.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--added]
With --control the store restarts at its old address.
With --added, a fourth store is added that the idle mount really cannot reach, and `status` never shows that.
With --added --control the mount starts after that store.
"""

import sys
import time

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster

LEASE_SECONDS = 2


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(
        binary, directory, mount_count=1, settings=[f"lease={LEASE_SECONDS}s"], spare_nodes=["store-3"]
    )
    write_synced_file(cluster.get_mount_point(0) / "file", b"x" * 100000)
    cluster.check_command("merge", "wait")
    config_text, new_address = cluster.config_path.read_text(), cluster.addresses["store-3"]
    if "--added" in sys.argv:
        table = f'\n[[stores]]\naddress = "{new_address}:7401"\ncapacity = "4GiB"\n'
        cluster.config_path.write_text(config_text + table)
        cluster.format_node("store-3")
        cluster.block_traffic(["mount-0"], ["store-3"])
        cluster.start_nodes(["store-3"])
        time.sleep(2)
        cluster.wait_for_health()
        if is_control:
            cluster.stop_nodes("mount-0")
            cluster.start_and_mount("mount-0")
        expected_count = 1
    else:
        cluster.stop_nodes("store-2")
        if not is_control:
            cluster.config_path.write_text(
                config_text.replace(f'"{cluster.addresses["store-2"]}:', f'"{new_address}:')
            )
            cluster.build_launcher = lambda node: [
                "nsenter",
                f"--net=/run/netns/{node.replace('store-2', 'store-3')}",
            ]
        cluster.start_nodes(["store-2"])
        time.sleep(2)
        cluster.wait_for_health()
        expected_count = 0
    time.sleep(10 * LEASE_SECONDS)
    status = cluster.get_status()
    partitions = status.get("store_partitions", [])
    print(f"expected: {expected_count} store_partitions after 10 leases")
    print(f"actual:   store_partitions={partitions} problems={status['problems']}")
    return len(partitions) != expected_count


run_scenario(run_test)
