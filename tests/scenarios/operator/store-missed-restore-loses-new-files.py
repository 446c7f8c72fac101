"""One outdated store must not destroy files that are synced later. Usage: SCRIPT LOGMERGE_BINARY [--control]

The cluster is restored from a cold backup while the machine of store 2 is down. It returns later on its own disk.
The servers stop serving, and the operator does what `recover` says: confirms a rollback, or empties that store.
Then the disks of the other stores are replaced, one at a time.
With --control store 2 returns on its directory from the backup.
"""

import re
import time

from fixture.files import generate_contents, write_file
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.loopback_cluster import LoopbackCluster

FILE_BYTES = 100_000
ADVICE_TIMEOUT_SECONDS = 60


def follow_recovery_advice(cluster):
    """Does nothing if the servers accept store 2 for ADVICE_TIMEOUT_SECONDS."""
    deadline = time.monotonic() + ADVICE_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        output = cluster.run_admin("recover")[1]
        print("recover:", output)
        if match := re.search(r"--confirm ([0-9a-f]{8})", output):
            cluster.check_command("recover", "--confirm", match[1])
            return
        if "missed a restore" in output and "store_id=2" in output:
            cluster.stop_nodes("store-2", *cluster.servers)
            cluster.erase_directory("store-2")
            cluster.start_and_mount(*cluster.servers, "store-2")
            return
        time.sleep(1)


def main(binary, directory, is_control):
    cluster = LoopbackCluster(binary, directory, settings=["lease=2s"])
    nodes = cluster.servers + cluster.stores

    def write_files(prefix, file_count):
        cluster.start_and_mount("mount-0")
        for name in (f"{prefix}-{index}" for index in range(file_count)):
            write_file(directory / "mount-0" / name, generate_contents(name, FILE_BYTES))
        cluster.check_command("merge", "wait")
        cluster.stop_nodes("mount-0")

    cluster.start_and_mount(*nodes)
    write_files("backup", 5)
    cluster.wait_for_health()
    cluster.stop_nodes(*nodes)
    for node in nodes:
        cluster.copy_directory(node, f"{node}-backup")

    cluster.start_and_mount(*nodes)
    write_files("abandoned", 20)
    cluster.wait_for_health()
    cluster.stop_nodes(*nodes)

    for node in nodes if IS_CONTROL else nodes[:-1]:
        cluster.copy_directory(f"{node}-backup", node)
    cluster.start_and_mount(*nodes[:-1])
    write_files("new", 100)
    # One failover makes the term exceed the one that store 2 remembers, whichever server led.
    leader = f"server-{cluster.get_status()['leader']}"
    cluster.stop_nodes(leader)
    cluster.start_and_mount(leader)
    cluster.check_command("status")
    cluster.start_and_mount("store-2")
    if not is_control:
        follow_recovery_advice(cluster)
    cluster.wait_for_health()
    print("fsck after `status --wait` with three stores:", cluster.run_admin("fsck", "--read-data"))

    for store in ["store-0", "store-1"] * 2:
        cluster.stop_nodes(store)
        cluster.erase_directory(store)
        cluster.start_and_mount(store)
        cluster.wait_for_health()
        code, output = cluster.run_admin("fsck", "--read-data", timeout=120)
        print(f"replaced {store}: healthy={cluster.get_status()['healthy']}, fsck_exit_code={code}")
        if code:
            break
    print("expected: fsck finds no problem")
    print("actual:", *output.splitlines()[-4:], sep="\n")
    return int(code != 0)


run_scenario(main)
