"""msync(MS_SYNC) and fsync succeed although a fence discarded the caller's store through a mapping.

Two processes on mount 0 map one file, each through its own descriptor, and store to different pages.
Mount 0 is partitioned until it is fenced. After it rejoins, both call msync, the later mapper first.

Usage: msync_succeeds_after_lost_store.py LOGMERGE [--control] [--no-fence] [--legacy-kernel]
  --control   the second process does not exist
  --no-fence  there is no partition
"""

import mmap
import multiprocessing
import os
import sys

from fixture.fences import evict_mount
from fixture.files import get_result, write_synced_file
from fixture.isolation import IS_CONTROL, KERNEL_OPTIONS, run_scenario
from fixture.network_cluster import NetworkCluster

PAGE_BYTES = 4096


def run_writer(path, page_index, connection):
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, 2 * PAGE_BYTES)
    connection.send("mapped")
    connection.recv()
    mapping[page_index * PAGE_BYTES : page_index * PAGE_BYTES + 3] = b"new"
    connection.send("stored")
    connection.recv()
    results = {"msync": get_result(mapping.flush), "fsync": get_result(os.fsync, descriptor)}
    mapping.close()
    connection.send({**results, "close": get_result(os.close, descriptor)})


def test_msync(binary, directory, is_control):
    cluster = NetworkCluster(
        binary, directory, mount_count=2, store_capacity="2GiB", mount_options=KERNEL_OPTIONS
    )
    mounts = cluster.mount_points
    write_synced_file(mounts[0] / "file", b"old".ljust(PAGE_BYTES) * 2)
    connections = []
    for page_index in range(1 if IS_CONTROL else 2):
        connection, child_connection = multiprocessing.Pipe()
        multiprocessing.Process(
            target=run_writer, args=(mounts[0] / "file", page_index, child_connection)
        ).start()
        connection.recv()
        connections.append(connection)
    for connection in connections:
        connection.send("store")
        connection.recv()
    if "--no-fence" not in sys.argv:
        cluster.block_traffic(["mount-0"], cluster.nodes)
        evict_mount(cluster, mounts[0])
        cluster.unblock_traffic()
        os.listdir(mounts[0])  # Returns when it has rejoined.
    results = {}
    for page_index, connection in reversed(list(enumerate(connections))):
        connection.send("sync")
        results[page_index] = connection.recv()
    has_bug = False
    print("expected: a process whose msync succeeds finds b'new' in its page")
    for page_index, result in results.items():
        contents = [(mount / "file").read_bytes()[page_index * PAGE_BYTES :][:3] for mount in mounts]
        print(f"actual: process {page_index}: {result}, contents on mounts 0 and 1: {contents}")
        has_bug |= result["msync"] == "success" and contents != [b"new"] * 2
    return has_bug


run_scenario(test_msync, uses_tmpfs=True)
