"""After a fence has lost the copy of a log, one append to that log lets the job truncate it.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--touch]
The reader of the log has a session of its own, as under `docker exec`, `ssh` or `sudo`. --control leaves out the append,
and --touch replaces it.
"""

import os
import signal
import subprocess
import sys
import time

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import require, run_shell


def fence_local_mount(cluster, remote_directory):
    cluster.signal_node("mount-0", signal.SIGSTOP)
    # This waits for the fence.
    os.listdir(remote_directory)
    cluster.signal_node("mount-0", signal.SIGCONT)
    time.sleep(1)
    os.listdir(cluster.mounts[0])


def run_test(binary, directory, is_control):
    cluster = start_small_cluster(binary, directory, 2, settings=["commit_interval=1h", "lease=3s"])
    local, remote = cluster.mounts
    write_synced_file(remote / "log", b"synced\n" * 1000)
    script = "setsid --wait cat log | gzip > log.1.gz && echo copied && read line && truncate --size=0 log"
    job = subprocess.Popen(
        ["sh", "-c", script], cwd=local, stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True
    )
    require(job.stdout.readline() == b"copied\n", "the copy failed")
    fence_local_mount(cluster, remote)
    if not is_control:
        command = "touch" if "--touch" in sys.argv else "echo line >>"
        require(run_shell(f"{command} {local}/log")[0] == 0, f"the command failed ({command=})")
    job.communicate(b"\n")
    sizes = {path.name: path.stat().st_size for path in remote.iterdir()}
    print(f"expected: log or log.1.gz has the synced lines\nactual:   {sizes=}, exit_status={job.returncode}")
    return not any(sizes.values())


run_scenario(run_test, timeout=90)
