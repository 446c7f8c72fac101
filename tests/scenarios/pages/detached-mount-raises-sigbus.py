"""After another node's write, a mapping without a descriptor raises SIGBUS on a lazily unmounted mount.

Usage: detached-mount-raises-sigbus.py LOGMERGE_BINARY [--control] [--last-page]
With --control the mount stays attached. With --last-page the access is to the partial last page.
"""

import ctypes
import mmap
import os
import sys

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_cluster, start_mount
from fixture.processes import EXCEPTION_STATUS, require, run_in_child

MNT_DETACH, PR_SET_DUMPABLE = 2, 4
FILE_BYTES = 3 * mmap.PAGESIZE + 100
OFFSET = FILE_BYTES - 1 if "--last-page" in sys.argv else mmap.PAGESIZE
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p


def read_after_remote_write(directory, writer, is_control):
    mount_point = start_mount(directory, "detached")
    descriptor = os.open(f"{mount_point}/file", os.O_RDONLY)
    address = libc.mmap(None, FILE_BYTES, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
    os.close(descriptor)
    require(is_control or libc.umount2(mount_point.encode(), MNT_DETACH) == 0, "umount2 failed")
    os.pwrite(writer, b"b", OFFSET)
    libc.prctl(PR_SET_DUMPABLE, 0)
    return ctypes.string_at(address + OFFSET, 1) != b"b"


def run_test(binary, directory, is_control):
    path = f"{start_cluster(directory, 1)[0]}/file"
    write_synced_file(path, b"a" * FILE_BYTES)
    writer = os.open(path, os.O_WRONLY)
    exit_status = run_in_child(lambda: read_after_remote_write(directory, writer, is_control), 80)
    require(exit_status != EXCEPTION_STATUS, "the reader raised an exception")
    print(f"expected: exit_status=0\nactual:   exit_status={exit_status}")
    return exit_status != 0


run_scenario(run_test)
