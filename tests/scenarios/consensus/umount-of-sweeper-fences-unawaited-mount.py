"""The clean unmount of an idle mount fences a cut-off mount that no call waits for, which loses its write and file lock (F11).

Usage: SCRIPT LOGMERGE_BINARY [--control]
mount-0 has a temporary file and an uncommitted write, and is cut off for 4 leases. After 2 of them mount-2, which has made no
call, is unmounted. With --control it stays mounted.
"""

import fcntl
import os
import time

from fixture.files import read_file, try_call, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import run_command

LEASE_SECONDS = 3


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(binary, directory, settings=[f"lease={LEASE_SECONDS}s"], store_capacity="1GiB")
    mount_point = cluster.get_mount_point(0)
    write_synced_file(mount_point / "result", b"")
    descriptor = os.open(mount_point / "result", os.O_WRONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    temporary = os.open(mount_point / "temporary", os.O_RDWR | os.O_CREAT)
    os.unlink(mount_point / "temporary")
    os.fsync(temporary)
    cluster.block_traffic(["mount-0"], cluster.servers)
    os.write(descriptor, b"result")
    time.sleep(2 * LEASE_SECONDS)
    if not is_control:
        run_command("umount", "--no-canonicalize", "-i", cluster.get_mount_point(2))
    time.sleep(2 * LEASE_SECONDS)
    cluster.unblock_traffic()
    result = try_call(os.fsync, descriptor)
    contents, fence_count = read_file(cluster.get_mount_point(1) / "result"), cluster.count_fences("mount-0")
    print(
        f"expected: fsync='ok' contents=b'result' fence_count=0\nactual:   fsync={result!r} {contents=} {fence_count=}"
    )
    return (result, contents, fence_count) != ("ok", b"result", 0)


run_scenario(run_test, timeout=70, uses_tmpfs=True)
