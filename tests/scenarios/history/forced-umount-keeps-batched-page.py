"""After `umount -f`, a page that waits in another CPU's LRU batch keeps old data.

Usage: SCRIPT LOGMERGE_BINARY [--control]
A real-time process occupies the core that has read the file, so that nothing drains its batch. --control keeps the descriptor.
"""

import ctypes
import mmap
import os
import random
import subprocess
import time
from pathlib import Path

from fixture.files import libc, write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_cluster
from fixture.processes import require, run_command

FILE_BYTES = 4 * mmap.PAGESIZE
# A shell loop has no page fault, which would fill the batch.
BUSY_LOOP = "echo; read line; index=0; while [ $index -lt 300000 ]; do index=$((index + 1)); done"
libc.mmap.restype = ctypes.c_void_p


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    local, remote = map(Path, start_cluster(directory))
    write_synced_file(remote / "file", b"old " * (FILE_BYTES // 4))
    cores = os.sched_getaffinity(0)
    core = random.choice(list(cores))
    command = ["taskset", "--cpu-list", str(core), "chrt", "--fifo", "1", "sh", "-c", BUSY_LOOP]
    loop = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    loop.stdout.readline()
    descriptor = os.open(local / "file", os.O_RDONLY)
    address = libc.mmap(None, FILE_BYTES, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
    os.sched_setaffinity(0, {core})
    require(len(os.read(descriptor, FILE_BYTES)) == FILE_BYTES, "the read was short")
    os.sched_setaffinity(0, cores - {core})
    loop.stdin.write(b"\n")
    if not is_control:
        os.close(descriptor)
    run_command("umount", "-f", local, check=False)
    write_synced_file(remote / "file", b"new " * (FILE_BYTES // 4))
    time.sleep(12)
    reader, writer = os.pipe()
    actual = os.read(reader, 4) if libc.write(writer, ctypes.c_void_p(address), 4) == 4 else "EFAULT"
    print(f"expected: EFAULT or b'new ', 12 s after the remote fsync\nactual:   {actual!r}")
    return actual == b"old "


run_scenario(run_test, timeout=90)
