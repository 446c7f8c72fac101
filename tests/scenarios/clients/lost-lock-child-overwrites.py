"""After a fence, a lock holder's child that has no descriptor of the lock overwrites the new holder's synced data.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the child inherits the descriptor.
"""

import fcntl
import os
import subprocess

from fixture.files import read_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, run_shell, wait_until

CHILD_SCRIPT = """echo locked; read line
printf OLD > truncated
printf OLD 1<> overwritten
printf OLD > temporary && mv temporary replaced
rm removed
flock lock sh -c 'printf OWN > relocked'"""
EXPECTED = dict.fromkeys(["truncated", "overwritten", "replaced", "removed"], b"NEW")


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(binary, directory, mount_count=2, store_capacity="256MiB", settings=["lease=3s"])
    local, remote = cluster.mount_points
    for name in ["lock", "relocked", *EXPECTED]:
        write_synced_file(local / name, b"000")
    command = ["flock", *([] if is_control else ["--close"]), "lock", "sh", "-c", CHILD_SCRIPT]
    process = subprocess.Popen(command, cwd=local, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    process.stdout.readline()
    cluster.block_traffic(cluster.servers, ["mount-0"])
    with (remote / "lock").open() as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        for name in EXPECTED:
            write_synced_file(remote / name, b"NEW")
    cluster.unblock_traffic()
    require(wait_until(lambda: cluster.count_fences("mount-0"), 30), "mount-0 was not fenced")
    require(run_shell(f"ls {local}")[0] == 0, "mount-0 did not rejoin")
    process.communicate(b"\n")
    expected = EXPECTED | {"relocked": b"000"}
    actual = {name: read_file(remote / name) for name in expected if os.path.exists(remote / name)}
    print(f"expected: {expected}\nactual:   {actual}")
    return actual != expected


run_scenario(run_test, timeout=90)
