"""A mount is tunnelled while a firewall keeps it from the leader, and connects directly afterwards.

Usage: SCRIPT LOGMERGE_BINARY [--control]
The firewall drops all packets, then only large ones, and then answers with resets. With --control it is not used.
"""

from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.partial_partitions import has_loss_or_failover, open_locked_file
from fixture.processes import run_command, wait_until

LEASE_SECONDS = 5
VERDICTS = ["drop", "meta length gt 200 drop", "meta l4proto tcp reject with tcp reset"]


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2, settings=[f"lease={LEASE_SECONDS}s"])
    descriptor, launcher = open_locked_file(cluster), cluster.build_launcher(cluster.get_leader())
    for tunnel_count, verdict in enumerate(VERDICTS, 1):

        def start_firewall(verdict: str = verdict) -> None:
            rule = "" if is_control else f"ip saddr {cluster.addresses['mount-0']} {verdict}"
            table = f"table ip port {{\nchain input {{\ntype filter hook input priority 0;\n{rule}\n}}\n}}\n"
            run_command(*launcher, "nft", "-f", "-", stdin_text=table)

        if has_loss_or_failover(cluster, descriptor, start_firewall):
            return True
        run_command(*launcher, "nft", "delete table ip port")

        def has_returned(expected_count: int = tunnel_count) -> bool:
            return cluster.read_log("mount-0").count("stopped tunnelling") >= expected_count

        if not is_control and not wait_until(has_returned, 4 * LEASE_SECONDS):
            print(f"expected: a tunnel, and a return to the direct route ({verdict=})")
            return True
    return False


run_scenario(run_test, timeout=150, uses_tmpfs=True)
