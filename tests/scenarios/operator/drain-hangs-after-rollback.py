"""Step 6 of a rollback, which repeats the lost drains, must finish. Usage: SCRIPT LOGMERGE_BINARY [--control]

Three stores were replaced by new ones after the servers' backup. With --control only two were.
"""

import time

from fixture.files import generate_contents, write_synced_file
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.loopback_cluster import LoopbackCluster


def main(binary, directory, is_control):
    replaced_count = 2 if IS_CONTROL else 3
    cluster = LoopbackCluster(binary, directory, settings=["lease=1s"])
    cluster.start_and_mount(*cluster.servers, *cluster.stores, "mount-0")
    write_synced_file(directory / "mount-0/file", generate_contents("file", 1 << 20))
    cluster.check_command("merge", "wait")
    cluster.stop_nodes("mount-0")
    cluster.stop_nodes(*cluster.servers)
    for server in cluster.servers:
        cluster.copy_directory(server, f"{server}-backup")
    cluster.start_and_mount(*cluster.servers)
    for index in range(replaced_count):
        cluster.add_store()
        cluster.format_node(cluster.stores[-1])
        cluster.start_and_mount(cluster.stores[-1])
        cluster.wait_for_health()
        cluster.check_command("stores", "drain", index)
        cluster.check_command("stores", "remove", index)
        cluster.stop_nodes(f"store-{index}")

    cluster.stop_nodes(*cluster.servers)
    for server in cluster.servers:
        cluster.copy_directory(f"{server}-backup", server)
    cluster.start_and_mount(*cluster.servers)
    time.sleep(2)
    cluster.check_command("recover", "--confirm", cluster.run_admin("recover")[1].split()[-1])
    cluster.stop_nodes(*cluster.stores[replaced_count:])
    cluster.start_and_mount(*cluster.stores[replaced_count:])
    time.sleep(2)
    for index in range(replaced_count):
        cluster.run_admin("stores", "drain", index, timeout=2)
    code, output = cluster.run_admin("stores", "drain", 0, timeout=30)
    print(cluster.run_admin("status")[1])
    print(f"expected: store 0 is drained\nactual: exit_code={code}, {output}")
    return int(code != 0)


run_scenario(main)
