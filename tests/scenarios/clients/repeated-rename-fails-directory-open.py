"""After a fence, a directory that lost nothing fails to open, although the loss was reported and the repeated rename succeeded.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--delay]
With --control the fsync that reports the loss precedes the rename. --delay waits for 65 s before the open.
"""

import os
import signal
import sys
import time

from fixture.files import get_result, write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import require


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
    (remote / "queue/batch").mkdir(parents=True)
    write_synced_file(remote / "queue/batch/file", b"synced")
    (local / "log").write_text("lost")
    fence_local_mount(cluster, remote)
    if not is_control:
        require(get_result(os.rename, local / "queue/batch", local / "queue/done") != "success", "no guard")
    require(get_result(write_synced_file, local / "log", b"repeated") != "success", "no loss was reported")
    write_synced_file(local / "log", b"repeated")
    os.rename(local / "queue/batch", local / "queue/done")
    time.sleep(65 if "--delay" in sys.argv else 0)
    result = get_result(os.listdir, local / "queue/done")
    print(f"expected: result='success'\nactual:   {result=}")
    return result != "success"


run_scenario(run_test, timeout=120)
