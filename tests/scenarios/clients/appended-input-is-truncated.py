"""A process copies a log and truncates it. If a fence loses the copy and its own append to the log, the truncation succeeds.

Usage: SCRIPT LOGMERGE_BINARY [--control]
The process appends one line before the copy, as one that rotates its log or compacts its journal does. --control leaves out that append.
"""

import os
import shutil
import signal
import time

from fixture.files import get_result, write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster


def run_test(binary, directory, is_control):
    cluster = start_small_cluster(binary, directory, 2, settings=["commit_interval=1h", "lease=3s"])
    local, remote = cluster.mounts
    write_synced_file(remote / "log", b"synced\n" * 1000)
    if not is_control:
        with (local / "log").open("a") as log:
            log.write("line\n")
    shutil.copyfile(local / "log", local / "log.1")
    cluster.signal_node("mount-0", signal.SIGSTOP)
    # This waits for the fence.
    os.listdir(remote)
    cluster.signal_node("mount-0", signal.SIGCONT)
    time.sleep(1)
    result = get_result(os.truncate, local / "log", 0)
    sizes = {path.name: path.stat().st_size for path in remote.iterdir()}
    print(f"expected: log or log.1 has the synced lines\nactual:   {sizes=}, {result=}")
    return not any(sizes.values())


run_scenario(run_test, timeout=60)
