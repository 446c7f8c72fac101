"""A commit whose record takes over half a lease to send is restarted forever, so `fsync` never returns.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--default-settings]
A mount with a slow uplink removes one large file. With --control the lease is five times as long, on the same link.
"""

import os
import sys
import time

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import run_command, run_in_child

USES_DEFAULTS = "--default-settings" in sys.argv
CHUNK_COUNT, LEASE_SECONDS, TIMEOUT_SECONDS = (70000, 10, 90) if USES_DEFAULTS else (20000, 2, 30)


def run_test(binary, directory, is_control):
    lease_seconds = LEASE_SECONDS * (5 if is_control else 1)
    settings = [f"lease={lease_seconds}s"]
    cluster = NetworkCluster(binary, directory, mount_count=1, settings=settings)
    mount_point = cluster.get_mount_point(0)
    root = os.open(mount_point, os.O_RDONLY)
    descriptor = os.open(mount_point / "file", os.O_WRONLY | os.O_CREAT)
    for index in range(CHUNK_COUNT):  # One block for each chunk of 128 KiB, as in a dense file.
        os.pwrite(descriptor, os.urandom(4200), index << 17)
    os.close(descriptor)
    os.fsync(root)
    cluster.check_command("merge", "wait")
    run_command(
        *cluster.build_launcher("mount-0"),
        *"tc qdisc add dev eth0 root tbf rate 1mbit burst 32k latency 50ms".split(),
    )
    read_sent_bytes = lambda: int(
        next(line for line in open("/proc/net/dev") if "mount-0" in line).split(":")[1].split()[0]
    )
    start_time, start_bytes = time.monotonic(), read_sent_bytes()

    def remove_file():
        os.unlink(mount_point / "file")
        time.sleep(1)
        os.fsync(root)

    result = run_in_child(remove_file, TIMEOUT_SECONDS)
    seconds = time.monotonic() - start_time
    print("expected: fsync returns when the commit has been sent once")
    print(
        f"actual:   result={result} seconds={seconds:.1f} sent_bytes={read_sent_bytes() - start_bytes} "
        f"fence_count={cluster.count_fences('mount-0')} healthy={cluster.get_status()['healthy']}"
    )
    return seconds >= TIMEOUT_SECONDS or cluster.count_fences("mount-0") > 0


run_scenario(run_test)
