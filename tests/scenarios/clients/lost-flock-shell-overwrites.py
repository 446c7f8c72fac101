"""After a fence, a shell that has run `exec 9>lock; flock 9` overwrites the new holder's synced data.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the shell runs under `flock --no-fork`, so it is the locking process.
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
    os.umask(0)
    write_synced_file(local / "lock", b"")
    write_synced_file(local / "data", b"000")
    script = "echo locked; read line; printf OLD > data"
    command = ["sh", "-c", f"exec 9>lock; flock 9; {script}"]
    if is_control:
        command = ["flock", "--no-fork", "lock", "sh", "-c", script]
    process = subprocess.Popen(command, cwd=local, user=1001, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    process.stdout.readline()
    local.chmod(0o777)
    run_shell(f"sync {local}")
    cluster.block_traffic(cluster.servers, ["mount-0"])
    remote_descriptor = os.open(remote / "lock", os.O_RDWR)
    fcntl.flock(remote_descriptor, fcntl.LOCK_EX)
    os.write(os.open(remote / "data", os.O_WRONLY | os.O_SYNC), b"NEW")
    cluster.unblock_traffic()
    require(wait_until(lambda: cluster.count_fences("mount-0"), 30), "mount-0 was not fenced")
    require(run_shell(f"ls {local}")[0] == 0, "mount-0 did not rejoin")
    os.close(remote_descriptor)
    new_holder_result = run_shell(f"setpriv --reuid=1000 flock {local}/lock mkdir {local}/directory")[0]
    process.communicate(b"\n")
    result = process.returncode
    contents = read_file(remote / "data")
    print(f"expected: an error, contents=b'NEW'\nactual:   result={result}, contents={contents}")
    print(f"exit status of another user's later flock command: expected 0, actual {new_holder_result}")
    return contents != b"NEW" or new_holder_result != 0


run_scenario(run_test, timeout=90)
