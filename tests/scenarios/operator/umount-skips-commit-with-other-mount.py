"""Root's umount succeeds without a commit if the bind mount is newer than the change, or another mount namespace has the mount.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--namespace]
The mount process is killed after umount has returned, as by a power-off. With --control the bind mount precedes the change.
"""

import os
import signal
import subprocess
import sys

from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import run_command


def run_test(binary, directory, is_control):
    cluster = start_small_cluster(binary, directory, 2, settings=["lease=3s"])
    local, remote = cluster.mounts
    bind_command = ["mount", "--mkdir", "--bind", local, directory / "bind"]
    if "--namespace" in sys.argv:
        holder = subprocess.Popen(
            ["unshare", "--mount", "sh", "-c", "echo; sleep 60"], stdout=subprocess.PIPE
        )
        holder.stdout.readline()
    if is_control:
        run_command(*bind_command)
    (local / "file").write_text("data")
    if not is_control and "--namespace" not in sys.argv:
        run_command(*bind_command)
    run_command("umount", local)
    cluster.signal_node("mount-0", signal.SIGKILL)
    names = os.listdir(remote)
    print(f"expected: names=['file']\nactual:   {names=}")
    return names != ["file"]


run_scenario(run_test, timeout=60)
