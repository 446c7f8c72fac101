"""A lock downgrade whose reply is lost fails with EINTR, and the reconnect restores the write lock beside a reader's.

Usage: interrupted-downgrade-duplicates-lock.py LOGMERGE_BINARY [--control]
Default settings. The leader's packets on mount-0's open connections are dropped, so the mount reconnects after 5 s.
The caller limits F_SETLKW with alarm(2). With --control it sets no alarm.
"""

import ctypes
import errno
import fcntl
import os
import signal
import struct
import subprocess
import threading
import time

from fixture.files import write_synced_file
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.loopback_cluster import LoopbackCluster


def run_test(binary, directory, is_control):
    cluster = LoopbackCluster(binary, directory)
    cluster.start_and_mount(*cluster.servers, *cluster.stores, "mount-0", "mount-1")
    write_synced_file(cluster.get_path("mount-0") / "database", b"version 1")
    cluster.wait_for_health()
    writer, reader = (
        os.open(cluster.get_path(node) / "database", os.O_RDWR) for node in ("mount-0", "mount-1")
    )
    fcntl.lockf(writer, fcntl.LOCK_EX)
    reader_thread = threading.Thread(target=fcntl.lockf, args=(reader, fcntl.LOCK_SH), daemon=True)
    reader_thread.start()
    time.sleep(0.5)
    assert reader_thread.is_alive(), "the write lock did not exclude the reader"

    address = f"{cluster.addresses[cluster.get_leader()]}:7400"
    sockets = subprocess.check_output(["ss", "-Htnp", "dst", address], text=True).splitlines()
    ports = [
        line.split()[3].split(":")[1]
        for line in sockets
        if f"pid={cluster.processes['mount-0'].pid}," in line
    ]
    subprocess.check_call(
        [
            "nft",
            "add table ip faults; add chain ip faults input { type filter hook input priority 0; }; "
            f"add rule ip faults input tcp sport 7400 tcp dport {{ {', '.join(ports)} }} drop",
        ]
    )
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.alarm(0 if IS_CONTROL else 2)
    request = struct.pack("hhqqi4x", fcntl.F_RDLCK, 0, 0, 0, 0)
    # Python's own wrapper would retry after EINTR.
    has_failed = ctypes.CDLL(None, use_errno=True).fcntl(writer, fcntl.F_SETLKW, request) != 0
    downgrade_result = errno.errorcode[ctypes.get_errno()] if has_failed else "ok"
    subprocess.check_call(["nft", "flush ruleset"])
    time.sleep(5)

    has_write_lock = struct.unpack("hhqqi4x", fcntl.fcntl(reader, fcntl.F_GETLK, request))[0] == fcntl.F_WRLCK
    has_read_lock = not reader_thread.is_alive()
    reads = [os.pread(reader, 9, 0)]
    if downgrade_result == "EINTR":
        os.pwrite(writer, b"version 2", 0)
    reads.append(os.pread(reader, 9, 0))
    print("expected: mount-0 has its write lock or mount-1 has its read lock, but not both")
    print(
        f"actual:   downgrade={downgrade_result} has_write_lock={has_write_lock} has_read_lock={has_read_lock} reads={reads} "
        f"fence_count={cluster.read_log('mount-0').count('rejoining under a new id')}"
    )
    return int((has_write_lock or has_failed) and has_read_lock)


run_scenario(run_test)
