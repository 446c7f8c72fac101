"""A mount that gets its new credentials late loses the writes that it acknowledges after `credentials rotate`.

Usage: SCRIPT LOGMERGE_BINARY [--control]
One process appends until a write fails. With --control the mount gets its credentials at once.
"""

import mmap
import os
import shutil

from fixture.files import read_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, start_process, wait_for_exit, wait_until

# The number of acknowledged writes, and whether the writer is to stop.
progress = memoryview(mmap.mmap(-1, 2 * 8)).cast("q")


def append_until_failure(path):
    descriptor = os.open(path, os.O_WRONLY)
    try:
        while not progress[1]:
            progress[0] += os.write(descriptor, b"x")
    except OSError as error:
        print(f"write failed: {error}")


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(binary, directory, mount_count=1, settings=["lease=4s", "commit_interval=1h"])

    def copy_credentials():
        shutil.copytree(directory / "credentials", directory / "remote" / "credentials", dirs_exist_ok=True)

    copy_credentials()
    cluster.node_config_paths["mount-1"] = shutil.copy(cluster.config_path, directory / "remote")
    cluster.start_and_mount("mount-1")
    reader_path, writer_path = (cluster.get_mount_point(index) / "file" for index in range(2))
    write_synced_file(writer_path, b"")
    writer_id = start_process(append_until_failure, writer_path)
    require(wait_until(lambda: progress[0] > 0, 30), "the writer did not start")
    cluster.check_command("credentials", "rotate")
    if is_control:
        copy_credentials()
    nodes = [*cluster.servers, *cluster.stores, "mount-0"]
    require(
        wait_until(lambda: all("credentials changed" in cluster.read_log(node) for node in nodes), 30),
        "a node has not switched",
    )
    read_file(reader_path)
    progress[1] = 1
    copy_credentials()
    wait_for_exit(writer_id, 30)
    size_bytes = len(read_file(reader_path))
    print(f"expected: the file has all {progress[0]} acknowledged bytes\nactual:   {size_bytes=}")
    return size_bytes < progress[0]


run_scenario(run_test)
