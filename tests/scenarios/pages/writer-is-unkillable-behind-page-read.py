"""During a store outage, SIGKILL does not end a write to a file for which the kernel has an unanswered page read.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--truncate] [--keep-reader]
A process reads a cold file and is killed (--keep-reader: it keeps waiting). Another calls pwrite (--truncate: ftruncate), and is killed.
With --control nobody reads.
"""

import os
import re
import signal
import sys
from pathlib import Path

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import require, start_process, wait_for_exit

OBSERVATION_SECONDS = 10


def run_test(binary, directory, is_control):
    cluster = start_small_cluster(binary, directory, 2)
    local, remote = (mount_point / "file" for mount_point in cluster.mounts)
    write_synced_file(remote, os.urandom(8 << 20))
    read_descriptor = os.open(local, os.O_RDONLY)
    write_descriptor = os.open(local, os.O_WRONLY)
    os.pwrite(write_descriptor, b"x", 7 << 20)
    os.fsync(write_descriptor)
    nodes = [node for node in cluster.list_nodes() if node.startswith("store")]
    for node in nodes:
        cluster.signal_node(node, signal.SIGSTOP)
    if not is_control:
        reader = start_process(os.pread, read_descriptor, 65536, 0)
        require(wait_for_exit(reader, 0.5) is None, "the read did not wait")
        if "--keep-reader" not in sys.argv:
            os.kill(reader, signal.SIGKILL)
            require(wait_for_exit(reader, 5), "the reader did not exit")

    def change_file():
        if "--truncate" in sys.argv:
            os.ftruncate(write_descriptor, 0)
        else:
            os.pwrite(write_descriptor, b"y" * 100, 0)
        os.fsync(write_descriptor)

    writer = start_process(change_file)
    require(wait_for_exit(writer, 1) is None, "the writer did not wait")
    os.kill(writer, signal.SIGKILL)
    exit_status = wait_for_exit(writer, OBSERVATION_SECONDS)
    stack = (
        re.findall(r"\] (\w+)", Path(f"/proc/{writer}/stack").read_text())[:5] if exit_status is None else []
    )
    for node in nodes:
        cluster.signal_node(node, signal.SIGCONT)
    print("expected: exit_status=-9 during the outage")
    print(
        f"actual:   {exit_status=} (None: alive {OBSERVATION_SECONDS} s after SIGKILL) {stack=} after_outage={wait_for_exit(writer, 20)}"
    )
    return exit_status is None


run_scenario(run_test, timeout=70, uses_tmpfs=True)
