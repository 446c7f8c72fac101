"""`recover` on a restored copy must not change stores that reach a leader. Usage: SCRIPT LOGMERGE_BINARY [--control] [--idle]

A snapshot of all disks is restored on other machines, whose cluster.toml has only their own addresses. The original cluster
keeps running. The operator confirms the rollback that the copy asks for. With --control the rollback is not confirmed.
With --idle the original commits nothing after the snapshot, and `recover` is not needed. Its control starts only the stores.
"""

import copy
import re
import signal
import sys
import time

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.processes import run_command, run_shell


def restore_snapshot(cluster):
    """Returns a stopped cluster with copies of all disks, at other addresses."""
    restored = copy.copy(cluster)
    restored.directory, restored.processes = cluster.directory / "restored", {}
    restored.config_path = restored.directory / "cluster.toml"
    restored.directory.mkdir()
    nodes = cluster.servers + cluster.stores
    cluster.signal_nodes(nodes, signal.SIGSTOP)
    run_command("cp", "-a", *map(cluster.get_path, [*nodes, "credentials"]), restored.directory)
    cluster.signal_nodes(nodes, signal.SIGCONT)
    restored.replace_config(cluster.config_path.read_text().replace("127.0.", "127.1."))
    return restored


def main(binary, directory, is_control):
    original = start_servers_and_stores(binary, directory, settings=["lease=2s"])
    mount_point = original.start_mount(0)
    write_synced_file(mount_point / "before", b"data")
    restored = restore_snapshot(original)
    is_idle = "--idle" in sys.argv
    if not is_idle:
        write_synced_file(mount_point / "after", b"data")

    restored.start_nodes(restored.stores + ([] if is_idle and is_control else restored.servers))
    time.sleep(4)
    output = restored.run_admin("recover")[1]
    print("restored copy:", output)
    if not is_control and (match := re.search(r"--confirm (\w+)", output)):
        print("restored copy:", restored.run_admin("recover", "--confirm", match[1]))
    time.sleep(5)

    print("original:", original.run_admin("status", "--timeout", "5s")[1])
    exit_status, _ = run_shell(f"date > {mount_point}/last && sync {mount_point}/last", 10)
    print(f"expected: the original cluster commits\nactual: {exit_status=} (124 is a timeout)")
    return exit_status != 0


run_scenario(main, uses_tmpfs=True)
