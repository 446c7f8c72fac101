"""At the hard backlog limit, SIGKILL does not end a process that has stored through a shared mapping.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--outage]
With --control the process calls pwrite instead. With --outage the stores are stopped instead of the merge.
"""

import mmap
import os
import signal
import sys
import time
from pathlib import Path

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.loopback_cluster import LoopbackCluster
from fixture.processes import require, send_signal, start_process, wait_for_exit

LEASE_SECONDS, HARD_TREE_COUNT, OBSERVATION_LEASES = 2, 4, 3


def run_test(binary, directory, is_control):
    settings = [f"lease={LEASE_SECONDS}s", "backlog_soft_trees=3", f"backlog_hard_trees={HARD_TREE_COUNT}"]
    cluster = LoopbackCluster(binary, directory, mount_count=1, settings=settings)
    cluster.start_and_mount(*cluster.nodes)
    path, is_outage = cluster.get_mount_point(0) / "file", "--outage" in sys.argv
    cluster.check_command("merge", "pause")
    while cluster.get_status()["backlog"]["trees"] < (1 if is_outage else HARD_TREE_COUNT):
        write_synced_file(path, bytes(4096))
        cluster.check_command("merge", "finalize")
    time.sleep(1)

    def change_file():
        descriptor = os.open(path, os.O_RDWR)
        mapping = mmap.mmap(descriptor, 0)
        mapping[0]
        if is_outage:
            for store in cluster.stores:
                send_signal(cluster.processes[store].pid, signal.SIGSTOP)
        if is_control:
            os.pwrite(descriptor, b"NEW", 0)
            os.fsync(descriptor)
        else:
            mapping[:3] = b"NEW"
            mapping.flush()

    process_id = start_process(change_file)
    require(wait_for_exit(process_id, 1) is None, "the call did not wait")
    os.kill(process_id, signal.SIGKILL)
    exit_status = wait_for_exit(process_id, OBSERVATION_LEASES * LEASE_SECONDS)
    wait_channel = exit_status is None and Path(f"/proc/{process_id}/wchan").read_text()
    cluster.signal_nodes(cluster.stores, signal.SIGCONT)
    cluster.check_command("merge", "resume")
    print(
        f"expected: exit_status=-9\nactual:   {exit_status=} {wait_channel=} later_status={wait_for_exit(process_id, 10)}"
    )
    return exit_status is None


run_scenario(run_test, timeout=70, uses_tmpfs=True)
