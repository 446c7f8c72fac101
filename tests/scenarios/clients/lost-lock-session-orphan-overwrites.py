"""After a fence, an orphan in the session that a lock holder leads overwrites the next holder's synced data.

Usage: SCRIPT LOGMERGE_BINARY [--control]
An orphan of another session must still be able to overwrite a file. With --control the writer's parent stays alive.
"""

import fcntl
import subprocess

from fixture.files import read_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, run_shell, wait_until


def start_writer(directory, prefix, name, is_orphan):
    """Starts a session whose writer overwrites the file `name` after a line of input. Its leader stays alive."""
    writer = f"sh -c 'read line <&3; printf OLD > {name}; echo done' &"
    script = f"exec 3<&0; {f'({writer});' if is_orphan else writer} echo started; sleep 600"
    job = subprocess.Popen(
        [*prefix, "sh", "-c", script],
        cwd=directory,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        bufsize=0,
        start_new_session=True,
    )
    require(job.stdout.readline() == b"started\n", f"the writer did not start (name={name})")
    return job


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(binary, directory, mount_count=2, store_capacity="256MiB", settings=["lease=3s"])
    local, remote = cluster.mount_points
    expected = {"locked": b"NEW", "unrelated": b"OLD"}
    for name in ["lock", *expected]:
        write_synced_file(remote / name, b"000")
    jobs = [
        start_writer(local, ["flock", "--close", "lock"], "locked", not is_control),
        start_writer(local, [], "unrelated", True),
    ]
    cluster.block_traffic(cluster.servers, ["mount-0"])
    with (remote / "lock").open() as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        write_synced_file(remote / "locked", b"NEW")
    cluster.unblock_traffic()
    require(wait_until(lambda: cluster.count_fences("mount-0"), 30), "mount-0 was not fenced")
    require(run_shell(f"touch {local}/probe")[0] == 0, "mount-0 did not rejoin")
    for job in jobs:
        job.stdin.write(b"\n")
        require(job.stdout.readline() == b"done\n", "a writer did not finish")
    actual = {name: read_file(remote / name) for name in expected}
    print(f"expected: {expected}\nactual:   {actual}")
    return actual != expected


run_scenario(run_test, timeout=90)
