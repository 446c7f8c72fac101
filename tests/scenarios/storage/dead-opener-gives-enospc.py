"""A write gets ENOSPC although a dead mount's removed file is all that fills the file system.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--fault=failover|paused|simultaneous] [--paused=COUNT] [--lease=SECONDS] [--full] [--open]
mount-0 has a removed file open and is killed. 4 leases later the leader restarts (--fault=failover), and mount-1 writes a file of
the same size. With --fault=paused, COUNT idle mounts are stopped instead. With --fault=simultaneous they are stopped
at the kill, and the write comes 8 leases later. --control omits that second fault.
With --full another file fills the remaining space before the removal. With --open the written file is already open.
"""

import os
import signal
import sys
import time

from fixture.files import try_call
from fixture.isolation import run_scenario
from fixture.local_cluster import LocalCluster
from fixture.processes import log_message

OPTIONS = dict(argument.split("=") for argument in sys.argv if "=" in argument)
LEASE_SECONDS, FAULT = int(OPTIONS.get("--lease", 3)), OPTIONS.get("--fault", "simultaneous")
PAUSED_COUNT = int(OPTIONS.get("--paused", 8)) if FAULT != "failover" else 0
FILE_MIB = 140


def write_file(path, descriptor=None):
    descriptor = descriptor or os.open(path, os.O_WRONLY | os.O_CREAT)
    for _ in range(FILE_MIB):
        os.write(descriptor, os.urandom(1 << 20))
    os.fsync(descriptor)
    os.close(descriptor)


def run_test(binary, directory, is_control):
    cluster = LocalCluster(
        binary,
        directory,
        "--workers=1",
        "--store-capacity=256MiB",
        mount_count=2 + PAUSED_COUNT,
        settings=[f"lease={LEASE_SECONDS}s"],
    )
    opener, writer = cluster.mounts[:2]
    write_file(writer / "old")
    os.open(opener / "old", os.O_RDONLY)
    if "--full" in sys.argv:
        log_message(f"filler: {try_call(write_file, writer / 'filler')}")
    descriptor = os.open(writer / "new", os.O_WRONLY | os.O_CREAT) if "--open" in sys.argv else None
    os.unlink(writer / "old")
    os.fsync(os.open(writer, os.O_RDONLY))
    time.sleep(LEASE_SECONDS)
    cluster.crash_mount("mount-0")
    if FAULT == "simultaneous" and not is_control:
        for index in range(PAUSED_COUNT):
            cluster.signal_node(f"mount-{2 + index}", signal.SIGSTOP)
        time.sleep(4 * LEASE_SECONDS)
    time.sleep(4 * LEASE_SECONDS)
    if not is_control and FAULT == "failover":
        cluster.signal_node(leader := cluster.get_leader(), signal.SIGKILL)
        log_message(f"killed {leader}, new leader: {cluster.get_leader()}")
        time.sleep(LEASE_SECONDS)
    elif not is_control:
        for index in range(PAUSED_COUNT):
            cluster.signal_node(f"mount-{2 + index}", signal.SIGSTOP)
    log_message(cluster.format_space())
    result = try_call(write_file, writer / "new", descriptor)
    log_message(f"expected: write='ok'; actual: write={result!r} {cluster.format_space()}")
    if result != "ok":
        time.sleep(2 * LEASE_SECONDS)
        log_message(f"2 leases later: {cluster.format_space()}")
    return result != "ok"


run_scenario(run_test, timeout=150, uses_tmpfs=True)
