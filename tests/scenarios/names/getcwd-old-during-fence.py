"""getcwd returns the old path on a mount that was fenced while another node renamed the directory.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the mount is not stopped.
"""

import os
import signal

from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster


def run_test(binary, directory, is_control):
    cluster = start_small_cluster(binary, directory, mount_count=2)
    local, remote = cluster.mounts
    os.mkdir(remote / "old")
    os.chdir(local / "old")
    if not is_control:
        cluster.signal_node("mount-0", signal.SIGSTOP)
    os.rename(remote / "old", remote / "new")
    name = os.path.basename(os.getcwd())
    cluster.signal_node("mount-0", signal.SIGCONT)
    print(f"expected: new\nactual:   {name}")
    return name != "new"


run_scenario(run_test, timeout=90)
