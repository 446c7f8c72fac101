"""After a fence, shutil.move of an intact file hides the refused rename, and the job then deletes its previous checkpoint.

Usage: SCRIPT LOGMERGE_BINARY [--control]
No call of the job fails, and neither checkpoint exists. --control leaves out the shutil.move.
"""

import os
import shutil
import signal
import time

from fixture.files import get_result, write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster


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
    for name in ("checkpoint-1", "metrics"):
        write_synced_file(remote / name, b"synced")
    (local / "checkpoint-2").write_bytes(b"new")
    fence_local_mount(cluster, remote)
    results = [] if is_control else [get_result(shutil.move, local / "metrics", local / "metrics.old")]
    results.append(get_result(os.unlink, local / "checkpoint-1"))
    names = sorted(os.listdir(remote))
    print(f"expected: a call fails, or a checkpoint exists\nactual:   {results=}, {names=}")
    return set(results) == {"success"} and not any(name.startswith("checkpoint") for name in names)


run_scenario(run_test, timeout=90)
