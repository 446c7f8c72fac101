"""After a fence, an orphan of a lock holder's command overwrites the next holder's synced data.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the writer's parent stays alive.
"""

import fcntl
import signal
import subprocess

from fixture.files import read_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import require, run_shell


def run_test(binary, directory, is_control):
    cluster = start_small_cluster(binary, directory, 2, settings=["lease=3s"])
    local, remote = cluster.mounts
    for name in ("lock", "data"):
        write_synced_file(remote / name, b"000")
    writer = "sh -c 'read line; printf OLD > data; echo done'"
    script = f"echo locked; {writer}" if is_control else f"setsid --fork {writer}; echo locked; sleep 60"
    command = ["flock", "--close", "lock", "sh", "-c", script]
    job = subprocess.Popen(command, cwd=local, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    require(job.stdout.readline() == b"locked\n", "the lock was not held")
    cluster.signal_node("mount-0", signal.SIGSTOP)
    with (remote / "lock").open() as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        write_synced_file(remote / "data", b"NEW")
        cluster.signal_node("mount-0", signal.SIGCONT)
        require(run_shell(f"ls {local}")[0] == 0, "mount-0 did not rejoin")
        job.stdin.write(b"\n")
        require(job.stdout.readline() == b"done\n", "the writer did not finish")
        data = read_file(remote / "data")
    print(f"expected: data=b'NEW'\nactual:   {data=}")
    return data != b"NEW"


run_scenario(run_test, timeout=60)
