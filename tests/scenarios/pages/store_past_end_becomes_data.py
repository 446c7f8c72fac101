"""Bytes stored through a mapping past the end of a file become file data when a later pwrite leaves a hole there.

POSIX mmap: "the system shall never write out any modified portions of the last page of an object which are beyond its end".

Usage: store_past_end_becomes_data.py LOGMERGE [--control]
  --control  ftruncate extends the file
"""

import ctypes
import mmap
import os

from fixture.files import libc
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.network_cluster import NetworkCluster

libc.mmap.restype = ctypes.c_void_p


def test_hole(binary, directory, is_control):
    cluster = NetworkCluster(binary, directory, mount_count=2, store_capacity="2GiB")
    mounts = cluster.mount_points
    descriptor = os.open(mounts[0] / "file", os.O_RDWR | os.O_CREAT)
    os.write(descriptor, b"a" * 100)
    address = libc.mmap(None, 4096, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0)
    ctypes.memmove(address + 200, b"tail", 4)
    if IS_CONTROL:
        os.ftruncate(descriptor, 9001)
    else:
        os.pwrite(descriptor, b"z", 9000)
    os.fsync(descriptor)
    contents = [(mount / "file").read_bytes()[200:204] for mount in mounts]
    print(f"expected: the hole reads as {bytes(4)} on both mounts")
    print(f"actual: {contents}")
    return contents != [bytes(4)] * 2


run_scenario(test_hole, uses_tmpfs=True)
