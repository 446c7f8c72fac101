"""While every store is down, servers on old disk copies make a running mount return data that an fsync had replaced.

Usage: old-servers-serve-without-stores.py LOGMERGE_BINARY [--control]
With --control the stores stay up.
"""

import mmap
import os
import shutil
import signal
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, run_command, start_process, wait_until

result = mmap.mmap(-1, 64)


def write_file(path: Path, contents: bytes) -> None:
    with open(path, "wb", buffering=0) as file:
        file.write(contents)
        os.fsync(file.fileno())


def read_file(path: Path) -> None:
    result.write(path.read_bytes())


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2)
    writer_path, reader_path = (cluster.get_mount_point(index) / "file" for index in range(2))
    write_file(writer_path, b"old")
    cluster.kill_nodes(cluster.mounts, signal.SIGTERM)
    cluster.kill_nodes(cluster.servers)
    cluster.start_nodes(cluster.servers + cluster.mounts)
    require(
        wait_until(lambda: all(map(cluster.is_mounted, cluster.mounts)), 60), "the mounts did not restart"
    )
    require(cluster.run_admin("merge", "wait")[0] == 0, "merge wait failed")
    # Mount 1 now has the old tree in its block cache.
    require(reader_path.read_bytes() == b"old", "the first read is wrong")
    cluster.signal_nodes(cluster.servers, signal.SIGSTOP)
    run_command("mkdir", directory / "copies")
    run_command("cp", "-a", *[directory / node for node in cluster.servers], directory / "copies")
    cluster.signal_nodes(cluster.servers, signal.SIGCONT)
    write_file(writer_path, b"new")
    time.sleep(3)
    cluster.kill_nodes(["mount-0", *cluster.servers, *([] if is_control else cluster.stores)])
    for node in cluster.servers:
        shutil.rmtree(directory / node)
        (directory / "copies" / node).rename(directory / node)
    cluster.start_nodes(cluster.servers)
    start_process(read_file, reader_path)
    wait_until(lambda: result[0], 45)
    contents = result[:].rstrip(b"\0")
    print("expected: the read returns b'new', or waits")
    print(f"actual:   {contents or 'it waits'} (leader={cluster.get_status()['leader']})")
    return contents == b"old"


run_scenario(run_test)
