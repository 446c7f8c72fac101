"""After a fence, a process overwrites the next holder's data under a flock descriptor that it did not lock through.

Usage: SCRIPT LOGMERGE_BINARY [--control]
Cases: an orphan, the receiver of the descriptor, a process that closes a duplicate, and a store through a mapping. Each has its own uid.
With --control each process requests the lock itself, and closes no duplicate.
"""

import fcntl
import mmap
import multiprocessing
import os
import socket

from fixture.files import get_result, read_file, write_synced_file
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, run_shell, switch_user, wait_until

CASES = ["orphan", "socket", "duplicate", "mapping"]


def acquire_lock(path):
    descriptor = os.open(path, os.O_RDWR)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    return descriptor


def store_through_mapping(path, data):
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[: len(data)] = data
        mapping.flush()


def run_holder(case, root, connection):
    if case == "socket" and not IS_CONTROL:
        sender, receiver = socket.socketpair()
        if os.fork() == 0:
            socket.send_fds(sender, [b"x"], [acquire_lock(root / f"{case}.lock")])
            os._exit(0)
        [descriptor] = socket.recv_fds(receiver, 1, 1)[1]
        os.wait()
    else:
        descriptor = acquire_lock(root / f"{case}.lock")
    if case in ("orphan", "mapping") and not IS_CONTROL and os.fork() != 0:
        os._exit(0)
    connection.send("locked")
    connection.recv()
    if case == "duplicate" and not IS_CONTROL:
        get_result(os.close, os.dup(descriptor))
    write = store_through_mapping if case == "mapping" else write_synced_file
    result_with_descriptor = get_result(write, root / case, b"OLD")
    get_result(os.close, descriptor)
    connection.send((result_with_descriptor, get_result(os.mkdir, root / f"{case}.directory")))


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(binary, directory, mount_count=2, store_capacity="256MiB", settings=["lease=3s"])
    local, remote = cluster.mount_points
    connections = {}
    local.chmod(0o777)
    os.umask(0)
    for uid, case in enumerate(CASES, 1000):
        write_synced_file(local / f"{case}.lock", b"")
        write_synced_file(local / case, b"000")
        connections[case], child_connection = multiprocessing.Pipe()
        if os.fork() == 0:
            switch_user(uid)
            run_holder(case, local, child_connection)
            os._exit(0)
        connections[case].recv()
    cluster.block_traffic(cluster.servers, ["mount-0"])
    for case in CASES:
        acquire_lock(remote / f"{case}.lock")
        write_synced_file(remote / case, b"NEW")
    cluster.unblock_traffic()
    require(wait_until(lambda: cluster.count_fences("mount-0"), 30), "mount-0 was not fenced")
    require(run_shell(f"ls {local}")[0] == 0, "mount-0 did not rejoin")
    expected, has_failed = ("EIO", "success", b"NEW"), False
    print(f"expected (the write, a mkdir after the close, the contents): {expected}")
    for case, connection in connections.items():
        connection.send("write")
        actual = (*connection.recv(), read_file(remote / case))
        print(f"actual: {case}: {actual}")
        has_failed |= actual != expected
    return has_failed


run_scenario(run_test, timeout=90)
