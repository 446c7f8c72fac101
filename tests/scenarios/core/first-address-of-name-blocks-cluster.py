"""Each store's name has two addresses. A mount gets no answer from the first, and never tries the second.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  the first address refuses connections instead of dropping their packets
"""

import subprocess
import sys
import time
from pathlib import Path

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import run_command, run_in_child

COMMIT_TIMEOUT = 60


class NamedCluster(NetworkCluster):
    """Its configuration has host names, as in the manual."""

    host_addresses: dict[str, str] = {}

    def create_namespace(self, node):
        super().create_namespace(node)
        self.host_addresses[node] = self.addresses[node]
        self.addresses[node] = f"{node}.test"


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NamedCluster(binary, directory, mount_count=1, is_started=False)
    hosts_path = directory / "hosts"
    lines = "".join(f"{address} {node}.test\n" for node, address in cluster.host_addresses.items())
    hosts_path.write_text(lines)
    # The resolver changes only in the scenario's mount namespace.
    run_command("mount", "--bind", hosts_path, "/etc/hosts")
    (directory / "host.conf").write_text("multi on\n")
    run_command("mount", "--bind", directory / "host.conf", "/etc/host.conf")
    cluster.start_nodes(cluster.servers + cluster.stores)
    cluster.wait_for_health()

    # A second interface of each store host. The address belongs to the mount's own namespace.
    in_mount = cluster.build_launcher("mount-0")
    first_address = "127.0.77.1"
    hosts_path.write_text("".join(f"{first_address} {node}.test\n" for node in cluster.stores) + lines)
    if not is_control:
        rules = f"table ip faults {{\nchain input {{\ntype filter hook input priority 0;\nip daddr {first_address} drop\n}}\n}}\n"
        run_command(*in_mount, "nft", "-f", "-", stdin_text=rules)
    program = "import socket; print(socket.gethostbyname_ex('store-0.test')[2], socket.create_connection(('store-0.test', 7401), 1).getpeername())"
    print(
        "another program connects:",
        subprocess.check_output([*in_mount, sys.executable, "-c", program], text=True).strip(),
    )
    cluster.start_nodes(cluster.mounts)

    def write_file():
        while not cluster.is_mounted("mount-0"):
            time.sleep(0.1)
        write_synced_file(cluster.get_mount_point(0) / "file", b"data")

    exit_status = run_in_child(write_file, COMMIT_TIMEOUT)
    print("expected: fsync returns (exit_status=0)")
    print(
        f"actual:   exit_status={exit_status} within timeout={COMMIT_TIMEOUT} s, is_mounted={cluster.is_mounted('mount-0')}"
    )
    print(cluster.read_log("mount-0")[-700:])
    return exit_status != 0


run_scenario(run_test, timeout=150)
