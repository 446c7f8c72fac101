"""After a confirmed rollback the cluster accepts writes at once, and they destroy older files that were still recoverable.

Usage: write-after-rollback-destroys-files.py LOGMERGE_BINARY [--control]
The rollback undoes a deletion. With --control the stores restart before the writes, instead of after them.
"""

import os
import re
import shutil
import signal
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import log_message, require, run_command, start_process, wait_until

FILE_COUNT = 160
FILE_BYTES = 128 << 10


def write_file(path: Path, contents: bytes) -> None:
    with open(path, "wb", buffering=0) as file:
        file.write(contents)
        os.fsync(file.fileno())


def write_new_files(directory: Path) -> None:
    """Fill the file system, so that the stores compact their zones."""
    try:
        for index in range(1000):
            write_file(directory / f"new-{index}", os.urandom(FILE_BYTES))
    except OSError as error:
        print(f"wrote {index} new files: {error.strerror}")


def restart_nodes(cluster: NetworkCluster, nodes: list[str]) -> None:
    cluster.kill_nodes(nodes)
    cluster.start_nodes(nodes)
    require(wait_until(lambda: cluster.is_mounted("mount-0"), 40), "mount-0 did not start")
    time.sleep(4)


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(
        binary, directory, mount_count=2, store_capacity="64MiB", settings=["lease=3s", "merge_interval=1h"]
    )
    mount_point = cluster.get_mount_point(0)
    files = {mount_point / f"old-{index}": os.urandom(FILE_BYTES) for index in range(FILE_COUNT)}
    for path, contents in files.items():
        write_file(cluster.get_mount_point(1) / path.name, contents)
    # This leaves free zones, without which the deletion alone would start a compaction.
    write_file(cluster.get_mount_point(1) / "temporary", os.urandom(8 << 20))
    require(cluster.run_admin("merge", "wait")[0] == 0, "merge wait failed")
    (cluster.get_mount_point(1) / "temporary").unlink()
    cluster.kill_nodes(["mount-1"], signal.SIGTERM)
    require(cluster.run_admin("merge", "wait")[0] == 0, "merge wait failed")
    restart_nodes(cluster, cluster.mounts)
    # Mount 0 now has the tree nodes of the backup in its cache, so it can write after the stores have dropped them.
    run_command("ls", "-l", mount_point)
    cluster.signal_nodes(cluster.servers, signal.SIGSTOP)
    run_command("cp", "-a", directory / "server-0", directory / "backup")
    cluster.signal_nodes(cluster.servers, signal.SIGCONT)
    # Five files in eight leave each zone less than half full, but not empty.
    for path in list(files)[::4] + list(files)[1::4] + list(files)[2::8]:
        (cluster.get_mount_point(1) / path.name).unlink()
    cluster.kill_nodes(["mount-1"], signal.SIGTERM)
    require(cluster.run_admin("merge", "wait")[0] == 0, "merge wait failed")
    cluster.kill_nodes(cluster.servers)
    shutil.rmtree(directory / "server-0")
    (directory / "backup").rename(directory / "server-0")
    cluster.start_nodes(["server-0"])
    time.sleep(3)
    arguments = ["recover", "--lost-servers", "1,2"]
    code = re.search(r"--confirm (\w+)", cluster.run_admin(*arguments)[1])[1]
    require(cluster.run_admin(*arguments, "--confirm", code)[0] == 0, "recover failed")
    time.sleep(4)
    if is_control:
        restart_nodes(cluster, cluster.stores)
    writer_id = start_process(write_new_files, mount_point)
    is_finished = wait_until(lambda: os.waitpid(writer_id, os.WNOHANG)[0], 70)
    log_message(f"the writes took {is_finished} s")
    time.sleep(3)
    restart_nodes(cluster, cluster.stores)
    first_path = mount_point / "old-0"
    try:
        outcome = "is intact" if first_path.read_bytes() == files[first_path] else "has wrong contents"
    except OSError as error:
        outcome = f"gives {error.strerror}"
    exit_status, output = cluster.run_admin("fsck", "--read-data")
    print(f"expected: the writes wait or do no harm, so all {FILE_COUNT} files of the backup are intact")
    print(
        f"actual:   {first_path.name} {outcome}; fsck exits {exit_status}: {re.findall(r'problems=[0-9]+', output)}"
    )
    return exit_status == 1 or outcome != "is intact"


run_scenario(run_test)
