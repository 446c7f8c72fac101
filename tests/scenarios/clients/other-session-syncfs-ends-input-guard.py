"""After a fence, `sync -f` in an unrelated session lets a job truncate the input of its lost copy without an error.

Usage: SCRIPT LOGMERGE_BINARY [--control]
--control leaves out `sync -f`.
"""

import os
import signal
import time

from fixture.files import get_result, write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import run_shell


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
    (local / "log.1").write_bytes((local / "log").read_bytes())
    fence_local_mount(cluster, remote)
    if not is_control:
        # Each run_shell has its own session.
        run_shell(f"sync -f {local}")
    result = get_result(os.truncate, local / "log", 0)
    sizes = {path.name: path.stat().st_size for path in remote.iterdir()}
    print(f"expected: log or log.1 has the synced lines\nactual:   {result=}, {sizes=}")
    return not any(sizes.values())


run_scenario(run_test, timeout=90)
