"""A thread whose stores through a mapping were discarded by a fence can unlink its input, and its fsync succeeds.

One thread on mount 0 maps `output`, closes the descriptor, and copies `input` to the mapping. A partition fences the mount.
The same thread then unmaps `output`, unlinks `input` and calls fsync on the directory.

Usage: unlink_succeeds_after_lost_store.py LOGMERGE [--control] [--legacy-kernel]
  --control  it unmaps before the fence, so that the writeback has its thread id
"""

import ctypes
import mmap
import os

from fixture.fences import evict_mount
from fixture.files import get_result, libc, write_synced_file
from fixture.isolation import IS_CONTROL, KERNEL_OPTIONS, run_scenario
from fixture.network_cluster import NetworkCluster

DATA = b"x" * 8192
libc.mmap.restype = ctypes.c_void_p


def test_unlink(binary, directory, is_control):
    cluster = NetworkCluster(
        binary, directory, mount_count=2, store_capacity="2GiB", mount_options=KERNEL_OPTIONS
    )
    mounts = cluster.mount_points
    write_synced_file(mounts[0] / "input", DATA)
    write_synced_file(mounts[0] / "output", bytes(len(DATA)))
    data = (mounts[0] / "input").read_bytes()
    descriptor = os.open(mounts[0] / "output", os.O_RDWR)
    address = ctypes.c_void_p(
        libc.mmap(None, len(DATA), mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0)
    )
    os.close(descriptor)
    ctypes.memmove(address, data, len(DATA))
    cluster.block_traffic(["mount-0"], cluster.nodes)
    if IS_CONTROL:
        assert libc.munmap(address, len(DATA)) == 0
    evict_mount(cluster, mounts[0])
    cluster.unblock_traffic()
    directory = os.open(mounts[0], os.O_RDONLY)
    if not IS_CONTROL:
        assert libc.munmap(address, len(DATA)) == 0
    results = {"unlink": get_result(os.unlink, mounts[0] / "input"), "fsync": get_result(os.fsync, directory)}
    has_input, has_output = (mounts[1] / "input").exists(), (mounts[1] / "output").read_bytes() == DATA
    print("expected: unlink and fsync fail with EIO, and the input remains")
    print(f"actual: {results}, has_input={has_input}, output_has_data={has_output}")
    return not has_input and not has_output


run_scenario(test_unlink, uses_tmpfs=True)
