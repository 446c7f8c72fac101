"""The start of a restored copy stops the original cluster through a store that the servers' cluster.toml does not list.

Usage: SCRIPT LOGMERGE_BINARY [--control]
A fourth store was added as operations.md describes, with its table only in its own machine's file. All disks are restored on
other machines, each with its own file and new addresses. The copy's servers start before its fourth store.
With --control the servers' file lists the fourth store too.
"""

import copy
import signal
import time

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.processes import run_command, run_shell


def main(binary, directory, is_control):
    original = start_servers_and_stores(binary, directory, settings=["lease=2s"])
    server_config = original.config_path.read_text()
    original.add_store()
    original.format_node("store-3")
    original.start_nodes(["store-3"])
    time.sleep(2)
    original.wait_for_health()
    mount_point = original.start_mount(0)
    write_synced_file(mount_point / "before", b"data")

    restored = copy.copy(original)
    restored.directory, restored.processes = original.directory / "restored", {}
    restored.config_path = restored.directory / "cluster.toml"
    restored.directory.mkdir()
    nodes = original.servers + original.stores
    original.signal_nodes(nodes, signal.SIGSTOP)
    run_command("cp", "-a", *map(original.get_path, [*nodes, "credentials"]), restored.directory)
    original.signal_nodes(nodes, signal.SIGCONT)
    config = original.config_path.read_text() if is_control else server_config
    restored.replace_config(config.replace("127.0.", "127.1."))
    restored.start_nodes(restored.stores[:3] + restored.servers)
    time.sleep(8)

    print("original:", original.run_admin("status", "--timeout", "5s")[1])
    exit_status, _ = run_shell(f"date > {mount_point}/last && sync {mount_point}/last", 10)
    print(f"expected: the original cluster commits\nactual: {exit_status=} (124 is a timeout)")
    return exit_status != 0


run_scenario(main, uses_tmpfs=True)
