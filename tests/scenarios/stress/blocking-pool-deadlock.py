"""One thread prefetches 2,000 open files, to which another mount has appended, and then reads them. The mount deadlocks.

Usage: blocking-pool-deadlock.py LOGMERGE [--control] [--mmap]
  --control  400 files, which is fewer than the 512 threads of the mount's blocking pool
  --mmap     no prefetch; one thread for each file reads it through a mapping
"""

import ctypes
import glob
import mmap
import os
import resource
import signal
import sys
import threading
import time

from fixture.isolation import IS_CONTROL, SETUP_FAILED, run_scenario
from fixture.local_cluster import LocalCluster
from fixture.processes import run_in_child, start_process, wait_for_exit

FILE_COUNT = 400 if IS_CONTROL else 2000
TIMEOUT_SECONDS = 45


def read_through_mappings(addresses):
    barrier, buffer, libc = (
        threading.Barrier(len(addresses)),
        ctypes.create_string_buffer(16),
        ctypes.CDLL(None),
    )

    def read_mapping(address):
        barrier.wait()
        libc.memcpy(buffer, ctypes.c_void_p(address), 16)

    threading.stack_size(256 << 10)
    threads = [threading.Thread(target=read_mapping, args=(address,)) for address in addresses]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def count_blocked_threads(pid):
    count = 0
    for path in glob.glob(f"/proc/{pid}/task/*/stack"):
        try:
            count += "truncate_pagecache" in open(path).read()
        except OSError:
            pass
    return count


def main(binary, directory, is_control):
    cluster = LocalCluster(binary, directory, "--store-capacity=1GiB")
    mount_a, mount_b = cluster.mounts
    resource.setrlimit(resource.RLIMIT_NOFILE, (FILE_COUNT + 100, FILE_COUNT + 100))
    read_end, write_end = os.pipe()

    def append_to_files():
        for index in range(FILE_COUNT):
            with open(f"{mount_b}/{index}", "a") as file:
                file.write("x" * 100)

    def follow_files():
        descriptors = [os.open(f"{mount_a}/{index}", os.O_RDONLY) for index in range(FILE_COUNT)]
        libc = ctypes.CDLL(None)
        libc.mmap.restype = ctypes.c_void_p
        if "--mmap" in sys.argv:
            addresses = [
                libc.mmap(None, 4096, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, 0)
                for descriptor in descriptors
            ]
        for descriptor in descriptors:
            assert len(os.pread(descriptor, 4096, 0)) == 100
        append_to_files()
        os.write(write_end, b"1")
        if "--mmap" in sys.argv:
            return read_through_mappings(addresses)
        for descriptor in descriptors:
            os.posix_fadvise(descriptor, 0, 4096, os.POSIX_FADV_WILLNEED)
        for descriptor in descriptors:
            assert len(os.pread(descriptor, 4096, 0)) == 200

    append_to_files()
    reader_pid = start_process(follow_files)
    os.close(write_end)
    if not os.read(read_end, 1):
        return SETUP_FAILED
    start_time = time.monotonic()
    status = wait_for_exit(reader_pid, TIMEOUT_SECONDS)
    actual = f"the reader exited with status {status} after {time.monotonic() - start_time:.1f} s"
    if status is None:
        mount_pid = cluster.get_pid("mount-0")
        print(f"threads of mount A that wait for a locked page: {count_blocked_threads(mount_pid)}")
        print(f"healthy: {cluster.get_status().get('healthy')}")
        os.kill(reader_pid, signal.SIGKILL)
        wait_for_exit(reader_pid, 10)
        time.sleep(5)
        print(f"the same, after SIGKILL of the reader: {count_blocked_threads(mount_pid)}")
        status_of_cat = run_in_child(lambda: open(f"{mount_a}/{FILE_COUNT // 2}").read() and 0, 15)
        print(f"a new process reads one of the files: {'hangs' if status_of_cat is None else 'returns'}")
        actual = f"the reader still waits after {TIMEOUT_SECONDS} s"
    print("expected: the reader finishes within a few seconds")
    print(f"actual:   {actual}")
    return 1 if status is None else 0 if status == 0 else SETUP_FAILED


run_scenario(main)
