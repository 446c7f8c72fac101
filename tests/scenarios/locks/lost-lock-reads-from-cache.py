"""A descriptor that lost its shared lock in a fence reads another version of the file without an error.

Usage: lost-lock-reads-from-cache.py LOGMERGE_BINARY [--control]
The read succeeds once another process on the node has tried to cache the file. With --control no other process reads it.
"""

import errno
import fcntl
import os
import subprocess
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2)
    reader_path, writer_path = cluster.get_mount_point(0) / "table", cluster.get_mount_point(1) / "table"
    writer_path.write_bytes(b"a" * 8192)
    reader = os.open(reader_path, os.O_RDONLY)
    fcntl.flock(reader, fcntl.LOCK_SH)
    first_half = os.pread(reader, 4096, 0)
    time.sleep(6)

    cluster.block_traffic(["mount-0"], cluster.servers)
    writer = os.open(writer_path, os.O_RDWR)
    # This call returns when mount 0 has been fenced.
    fcntl.flock(writer, fcntl.LOCK_EX)
    os.pwrite(writer, b"b" * 8192, 0)
    os.fsync(writer)
    os.close(writer)
    cluster.unblock_traffic()
    os.listdir(cluster.get_mount_point(0))
    require(cluster.count_fences("mount-0") == 1, "mount-0 was not fenced")
    time.sleep(11)
    if not is_control:
        subprocess.run(
            ["flock", "--shared", reader_path, "cat", reader_path], stdout=subprocess.DEVNULL, check=False
        )
    try:
        second_half = os.pread(reader, 4096, 4096)
        outcome = f"it succeeded; under one LOCK_SH the halves were {first_half[:4]} and {second_half[:4]}"
    except OSError as error:
        second_half, outcome = None, f"it failed with {errno.errorcode[error.errno]}"
    print("expected: pread on the descriptor that lost its lock fails with EIO")
    print(f"actual:   {outcome}")
    return second_half is not None


run_scenario(run_test)
