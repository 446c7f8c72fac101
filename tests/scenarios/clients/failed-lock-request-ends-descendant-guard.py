"""A lock request that fails counts as "has locked that file again", so the child overwrites the new holder's synced data.

Usage: SCRIPT LOGMERGE_BINARY [--control]
The child asserts that the lock is held, with a non-blocking request that must fail. --control opens the file without that request.
"""

import fcntl
import os
import signal
import subprocess
import time

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import require


def run_test(binary, directory, is_control):
    cluster = start_small_cluster(binary, directory, 2, settings=["commit_interval=1h", "lease=3s"])
    local, remote = cluster.mounts
    for name in ("lock", "data"):
        write_synced_file(remote / name, b"000")
    assertion = "" if is_control else "flock --nonblock 8 && exit 9; "
    script = f"exec 8< lock; {assertion}echo locked; read line; printf OLD > data"
    job = subprocess.Popen(
        ["flock", "--close", "lock", "sh", "-c", script],
        cwd=local,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )
    require(job.stdout.readline() == b"locked\n", "the lock was not held")
    cluster.signal_node("mount-0", signal.SIGSTOP)
    with (remote / "lock").open() as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        write_synced_file(remote / "data", b"NEW")
        cluster.signal_node("mount-0", signal.SIGCONT)
        time.sleep(1)
        os.listdir(local)
        job.communicate(b"\n")
        data = (remote / "data").read_bytes()
    print(f"expected: data=b'NEW'\nactual:   {data=}, exit_status={job.returncode}")
    return data != b"NEW"


run_scenario(run_test, timeout=90)
