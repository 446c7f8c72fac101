"""`discard-lost-metadata --confirm` with any code fences every client of a healthy cluster.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the command has no --confirm.
"""

import fcntl
import os
import threading
import time

from fixture.files import get_result
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster


def run_test(binary, directory, is_control):
    cluster = start_small_cluster(binary, directory, mount_count=2)
    lock_descriptor = os.open(cluster.mounts[0] / "lock", os.O_CREAT | os.O_RDWR)
    os.fsync(lock_descriptor)
    fcntl.flock(lock_descriptor, fcntl.LOCK_EX)
    descriptor = os.open(cluster.mounts[0] / "output", os.O_CREAT | os.O_WRONLY)
    arguments = ["discard-lost-metadata", *([] if is_control else ["--confirm", "wrong"])]
    command = threading.Thread(target=lambda: print("command:", cluster.run_admin(*arguments)))
    command.start()
    written_bytes = 0
    while command.is_alive() and get_result(os.write, descriptor, b"x" * 100) == "success":
        written_bytes += 100
        time.sleep(0.01)
    command.join()
    fsync_result = get_result(os.fsync, descriptor)
    size_bytes = (cluster.mounts[1] / "output").stat().st_size
    other_descriptor = os.open(cluster.mounts[1] / "lock", os.O_RDWR)
    lock_result = get_result(fcntl.flock, other_descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    print(f"expected: fsync=success size_bytes={written_bytes} second_flock=EAGAIN")
    print(f"actual:   fsync={fsync_result} size_bytes={size_bytes} second_flock={lock_result}")
    return (fsync_result, size_bytes, lock_result) != ("success", written_bytes, "EAGAIN")


run_scenario(run_test, timeout=120)
