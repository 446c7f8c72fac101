"""With --legacy-kernel, sendfile on a stopped and fenced mount returns old data after another node's fsync.

On mount 0 a page is read, and then modified through a mapping of a descriptor that is opened afterward. The mount process gets
SIGSTOP. Mount 1 overwrites the page and calls fsync. Then sendfile reads the page on mount 0.

Usage: legacy_sendfile_stale_after_stop.py LOGMERGE [--control] [--default-kernel]
  --control         the page is not read before the O_RDWR open
  --default-kernel  a second control: no --legacy-kernel
"""

import mmap
import os
import signal
import sys
import threading
import time

from fixture.files import write_synced_file
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import send_signal


def test_sendfile(binary, directory, is_control):
    cluster = NetworkCluster(
        binary,
        directory,
        mount_count=2,
        store_capacity="2GiB",
        mount_options=[] if "--default-kernel" in sys.argv else ["--legacy-kernel"],
    )
    mounts = cluster.mount_points
    write_synced_file(mounts[0] / "file", b"old".ljust(4096))
    reader = os.open(mounts[0] / "file", os.O_RDONLY)
    if not IS_CONTROL:
        os.pread(reader, 3, 0)
    mapping = mmap.mmap(os.open(mounts[0] / "file", os.O_RDWR), 4096)
    mapping[100] = 1
    send_signal(cluster.processes["mount-0"].pid, signal.SIGSTOP)
    writer = os.open(mounts[1] / "file", os.O_WRONLY)
    os.pwrite(writer, b"new", 0)
    os.fsync(writer)
    time.sleep(2)
    output = os.memfd_create("output")
    thread = threading.Thread(target=os.sendfile, args=(output, reader, 0, 3))
    thread.start()
    thread.join(5)
    contents = "a wait" if thread.is_alive() else os.pread(output, 3, 0)
    cluster.processes["mount-0"].send_signal(signal.SIGCONT)
    print("expected: b'new', or a wait")
    print(f"actual: {contents}")
    return contents == b"old"


run_scenario(test_sendfile, timeout=60, uses_tmpfs=True)
