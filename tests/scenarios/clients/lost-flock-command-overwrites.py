"""After a fence, `flock LOCK COMMAND` overwrites the new holder's synced data and exits 0.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control flock gets --no-fork, so the command is the locking process.
"""

import fcntl
import os
import subprocess

from fixture.files import read_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, run_shell, wait_until


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(binary, directory, mount_count=2, store_capacity="256MiB", settings=["lease=3s"])
    local, remote = cluster.mount_points
    write_synced_file(local / "lock", b"")
    write_synced_file(local / "data", b"000")
    script = "echo locked; read line; printf OLD > data"
    command = ["flock", *(["--no-fork"] if is_control else []), "lock", "sh", "-c", script]
    process = subprocess.Popen(command, cwd=local, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    process.stdout.readline()
    cluster.block_traffic(cluster.servers, ["mount-0"])
    fcntl.flock(os.open(remote / "lock", os.O_RDWR), fcntl.LOCK_EX)
    os.write(os.open(remote / "data", os.O_WRONLY | os.O_SYNC), b"NEW")
    cluster.unblock_traffic()
    require(wait_until(lambda: cluster.count_fences("mount-0"), 30), "mount-0 was not fenced")
    require(run_shell(f"ls {local}")[0] == 0, "mount-0 did not rejoin")
    process.communicate(b"\n")
    result = process.returncode
    contents = read_file(remote / "data")
    print(f"expected: an error, contents=b'NEW'\nactual:   result={result}, contents={contents}")
    return contents != b"NEW"


run_scenario(run_test, timeout=90)
