"""A direct read from another mount into a shared mapping is lost if the mapped file is invalidated while it waits.

With --control nothing else accesses the mapped file.
"""

import mmap
import os
import signal
import threading
from pathlib import Path

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, wait_until

DATA = b"x" * 4096


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(binary, directory, mount_count=2)
    local, other = cluster.mount_points
    write_synced_file(other / "source", DATA)
    write_synced_file(local / "destination", bytes(len(DATA)))
    source = os.open(other / "source", os.O_RDWR)
    destination = os.open(local / "destination", os.O_RDWR)
    mapping, lengths = mmap.mmap(destination, 0), []
    mapping[0] = 0
    cluster.signal_nodes(["mount-1"], signal.SIGSTOP)
    reader = threading.Thread(target=lambda: lengths.append(os.readv(source, [mapping])))
    reader.start()
    stack_path = Path(f"/proc/self/task/{reader.native_id}/stack")
    require(wait_until(lambda: "request_wait_answer" in stack_path.read_text(), 5), "the read does not wait")
    if not is_control:
        # Each mmap of a descriptor with direct I/O drops the file's pages.
        mmap.mmap(destination, 0).close()
    cluster.signal_nodes(["mount-1"], signal.SIGCONT)
    reader.join()
    require(lengths == [len(DATA)], f"the read failed ({lengths=})")
    print(f"expected: {DATA[:4]}; actual: {mapping[:4]}")
    return mapping[:] != DATA


run_scenario(run_test)
