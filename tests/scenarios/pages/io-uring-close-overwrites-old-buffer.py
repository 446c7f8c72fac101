"""An io_uring read into private memory overwrites a shared mapping, if another thread closes its descriptor while it waits.

Usage: SCRIPT LOGMERGE_BINARY [--control]
The ring has the completed entry of an earlier read of the same range into that mapping, through another descriptor.
--control closes the descriptor after the read.
"""

import ctypes
import mmap
import os
import signal
import threading
import time

from fixture.asynchronous_io import OP_READ, IoUring
from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster

LENGTH = 4096


def run_test(binary, directory, is_control):
    cluster = start_small_cluster(binary, directory, 2)
    local, remote = cluster.mounts
    write_synced_file(local / "input", b"i" * LENGTH)
    write_synced_file(local / "output", bytes(LENGTH))
    output = os.open(local / "output", os.O_RDWR)
    mapping, ring = mmap.mmap(output, LENGTH), IoUring(entry_count=8)
    first, second = (os.open(local / "input", os.O_RDONLY | os.O_DIRECT) for _ in range(2))
    ring.run_request(OP_READ, first, 0, ctypes.c_char.from_buffer(mapping), LENGTH)
    mapping[:] = b"m" * LENGTH
    mapping.flush()
    os.fsync(output)
    # The second read waits for the lock of the other mount, which pauses for a second.
    os.pwrite(os.open(remote / "input", os.O_WRONLY | os.O_SYNC), b"n" * LENGTH, 0)
    cluster.signal_node("mount-1", signal.SIGSTOP)
    time.sleep(0.2)
    buffer = ctypes.create_string_buffer(LENGTH)
    reader = threading.Thread(target=ring.run_request, args=(OP_READ, second, 0, buffer, LENGTH))
    reader.start()
    time.sleep(0.5)
    closer = threading.Thread(target=(lambda: None) if is_control else lambda: os.close(second))
    closer.start()
    time.sleep(0.3)
    cluster.signal_node("mount-1", signal.SIGCONT)
    reader.join()
    closer.join()
    assert buffer.raw == b"n" * LENGTH
    actual = (remote / "output").read_bytes()
    print(f"expected: output=b'mmmm'...\nactual:   output={actual[:4]}...")
    return actual != b"m" * LENGTH


run_scenario(run_test, timeout=60)
