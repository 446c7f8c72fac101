"""A shard server that starts after a server has moved must catch up. Usage: SCRIPT LOGMERGE_BINARY [--control]

A follower's machine is replaced at a new address, as operations.md describes. Then a shard server is restarted.
With --control the replacement keeps the address.
"""

from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores

WAIT_TIMEOUT_SECONDS = 30


def main(binary, directory, is_control):
    cluster = start_servers_and_stores(binary, directory, settings=["lease=2s"])
    cluster.start_nodes(["shard-0"])
    cluster.wait_for_health()
    leader = cluster.get_leader()
    follower = next(server for server in cluster.servers if server != leader)
    cluster.stop_nodes(follower)
    cluster.erase_directory(follower)
    if not is_control:
        cluster.move_server(follower, "127.0.7.1")
    cluster.start_nodes([follower])
    cluster.wait_for_health()

    cluster.stop_nodes("shard-0")
    cluster.start_nodes(["shard-0"])
    exit_status, _ = cluster.run_admin("status", "--wait", timeout=WAIT_TIMEOUT_SECONDS)
    print(cluster.run_admin("status")[1])
    print("expected: `status --wait` returns after the restart of the shard server")
    print(f"actual: {exit_status=} (124 is a timeout of 15 leases)")
    return exit_status != 0


run_scenario(main)
