"""The clean unmount of a mount that has closed a removed file fences a cut-off mount, which loses its write (F11).

Usage: SCRIPT LOGMERGE_BINARY [--control]
mount-2 has a removed file open that mount-0 has read. mount-0 is cut off for 4 leases, with an uncommitted write of another file.
mount-2 closes the removed file, and is unmounted 2 leases later. With --control it stays mounted.
"""

import os
import time

from fixture.files import read_file, try_call, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import log_message, run_command

LEASE_SECONDS = 3


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(binary, directory, settings=[f"lease={LEASE_SECONDS}s"], store_capacity="1GiB")
    reader, observer, remover = cluster.mount_points
    write_synced_file(reader / "result", b"")
    write_synced_file(remover / "temporary", b"input")
    temporaries = [os.open(mount_point / "temporary", os.O_RDONLY) for mount_point in (reader, remover)]
    os.unlink(remover / "temporary")
    os.read(temporaries[0], 5)
    descriptor = os.open(reader / "result", os.O_WRONLY)
    os.write(descriptor, b"r")
    os.fsync(descriptor)
    cluster.block_traffic(["mount-0"], cluster.servers)
    os.write(descriptor, b"esult")
    os.close(temporaries[1])
    time.sleep(2 * LEASE_SECONDS)
    if not is_control:
        log_message("umount starts")
        run_command("umount", "--no-canonicalize", "-i", remover)
        log_message("umount has returned")
    time.sleep(2 * LEASE_SECONDS)
    cluster.unblock_traffic()
    result = try_call(os.fsync, descriptor)
    contents, fence_count = read_file(observer / "result"), cluster.count_fences("mount-0")
    print(
        f"expected: fsync='ok' contents=b'result' fence_count=0\nactual:   fsync={result!r} {contents=} {fence_count=}"
    )
    return (result, contents, fence_count) != ("ok", b"result", 0)


run_scenario(run_test, timeout=70, uses_tmpfs=True)
