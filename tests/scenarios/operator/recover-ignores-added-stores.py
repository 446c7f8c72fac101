"""`recover` must work after the stores were moved to new machines. Usage: SCRIPT LOGMERGE_BINARY [--control]

Three stores are added and the first three removed, as docs/operating/operations.md says: the new cluster.toml goes to
the new machines and the administrator. With --control the servers get it too.
"""

import shutil
import time

from fixture.files import write_synced_file
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.loopback_cluster import LoopbackCluster


def main(binary, directory, is_control):
    cluster = LoopbackCluster(binary, directory, settings=["lease=2s"])
    if not IS_CONTROL:
        server_config_path = shutil.copy(cluster.config_path, directory / "servers.toml")
        cluster.node_config_paths = dict.fromkeys(cluster.servers, server_config_path)
    cluster.start_and_mount(*cluster.servers, *cluster.stores, "mount-0")
    write_synced_file(directory / "mount-0/file", b"contents")
    cluster.stop_nodes("mount-0")
    for index in range(3):
        cluster.add_store()
        cluster.format_node(cluster.stores[-1])
        cluster.start_and_mount(cluster.stores[-1])
        cluster.wait_for_health()
        cluster.check_command("stores", "drain", index)
        cluster.check_command("stores", "remove", index)
        cluster.stop_nodes(f"store-{index}")
        cluster.wait_for_health()
    cluster.kill_nodes([*cluster.servers])
    cluster.start_and_mount("server-0", "server-1")
    time.sleep(2)
    code, output = cluster.run_admin("recover", "--lost-servers", 2)
    print("expected: recover succeeds, since all three stores of the cluster are running")
    print(f"actual: exit_code={code}, {output}")
    return int(code != 0)


run_scenario(main)
