"""A mount that ran through a restore must fail every call. Usage: SCRIPT LOGMERGE_BINARY [--control]

The backup is a snapshot of all disks at one instant, while the servers and stores are paused. Mount 0 runs
from before the backup until after the restore. With --control they are stopped for the backup instead.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from fixture.files import generate_contents, read_file, try_call, write_synced_file
from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores

FILE_BYTES = 100_000


def call_with_timeout(function, *arguments):
    try:
        return ThreadPoolExecutor(1).submit(try_call, function, *arguments).result(15)
    except TimeoutError:
        return "timeout"


def write_files(mount_point, prefix):
    for name in (f"{prefix}-{index}" for index in range(3)):
        write_synced_file(mount_point / name, generate_contents(name, FILE_BYTES))


def identify_contents(mount_point):
    """Maps each name to the name for which its contents were generated."""
    names = [f"{prefix}-{index}" for prefix in ("backup", "abandoned", "new", "late") for index in range(3)]
    sources = {generate_contents(name, FILE_BYTES): name for name in names}
    results = {name: try_call(read_file, mount_point / name) for name in sorted(os.listdir(mount_point))}
    return {name: sources.get(result, result[:8]) for name, result in results.items()}


def main(binary, directory, is_control):
    cluster = start_servers_and_stores(binary, directory, settings=["lease=4s"])
    nodes = cluster.servers + cluster.stores
    old_mount = cluster.start_mount(0)
    write_files(old_mount, "backup")
    cluster.wait_for_health()
    if is_control:
        cluster.stop_nodes(*nodes)
    cluster.signal_nodes(nodes, signal.SIGSTOP)
    for node in nodes:
        cluster.copy_directory(node, f"{node}-backup")
    cluster.signal_nodes(nodes, signal.SIGCONT)
    cluster.start_nodes(nodes)

    write_files(cluster.start_mount(1), "abandoned")
    print("before the restore:", identify_contents(old_mount))
    for path in cluster.get_mount_point(1).glob("abandoned*"):
        path.unlink()
    time.sleep(3)
    cluster.stop_nodes("mount-1")
    cluster.kill_nodes(nodes)
    for node in nodes:
        cluster.copy_directory(f"{node}-backup", node)
    cluster.start_nodes(nodes)
    new_mount = cluster.start_mount(1)
    print("write on the new mount:", call_with_timeout(write_files, new_mount, "new"))
    time.sleep(2)
    expected = call_with_timeout(identify_contents, new_mount)
    actual = call_with_timeout(identify_contents, old_mount)
    print(f"new mount: {expected}\nold mount: {actual}")
    write_result = call_with_timeout(write_files, old_mount, "late")
    print("write on the old mount:", write_result)
    print("new mount:", call_with_timeout(identify_contents, new_mount))
    print("fsck:", cluster.run_admin("fsck", "--read-data", timeout=20))
    return write_result == "ok" or actual not in (expected, "EIO", "ENOTCONN")


run_scenario(main)
