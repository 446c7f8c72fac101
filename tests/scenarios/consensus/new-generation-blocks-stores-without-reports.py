"""After a restart of all servers, stores that cannot connect to them refuse every write. Usage: SCRIPT LOGMERGE_BINARY [--control]

A firewall rule drops two stores' packets to the servers' ports. The servers and the mount still connect to those stores.
With --control the servers do not restart.
"""

from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import run_command, run_shell


def main(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=1, settings=["lease=3s"])
    rule = (
        f"ip saddr {{ {cluster.addresses['store-0']}, {cluster.addresses['store-1']} }} tcp dport 7400 drop"
    )
    table = f"table ip port {{\nchain input {{\ntype filter hook input priority 0;\n{rule}\n}}\n}}\n"
    for server in cluster.servers:
        run_command(*cluster.build_launcher(server), "nft", "-f", "-", stdin_text=table)
    if not is_control:
        cluster.kill_nodes(cluster.servers)
        cluster.start_nodes(cluster.servers)
    path = cluster.get_mount_point(0) / "file"
    exit_status, _ = run_shell(f"echo data > {path} && sync {path}", 30)
    print(f"expected: exit_status=0\nactual: {exit_status=}")
    return exit_status != 0


run_scenario(main, uses_tmpfs=True)
