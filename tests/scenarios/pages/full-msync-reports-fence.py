"""On a full file system, msync fails with EIO instead of ENOSPC, and the log blames a fence.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the writer uses pwrite instead of the mapping.
"""

import mmap
import os

from fixture.files import get_result, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import run_shell

MAPPING_BYTES = 4 << 20


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(binary, directory, mount_count=1, store_capacity="64MiB", settings=["lease=4s"])
    root = cluster.get_mount_point(0)
    for name in ("mapped", "old-0", "old-1", "old-2"):
        write_synced_file(root / name, b"o" * (MAPPING_BYTES if name == "mapped" else 1))
    filler = os.open(root / "filler", os.O_WRONLY | os.O_CREAT)
    for length in (1 << 20, 4096):
        while get_result(os.write, filler, os.urandom(length)) == "success":
            pass
    os.fsync(filler)
    descriptor = os.open(root / "mapped", os.O_RDWR)
    if is_control:
        results = [get_result(os.pwrite, descriptor, b"x" * MAPPING_BYTES, 0)]
    else:
        mapping = mmap.mmap(descriptor, MAPPING_BYTES)
        mapping[:] = b"x" * MAPPING_BYTES
        results = [get_result(mapping.flush)]
    results += [get_result(os.unlink, root / f"old-{index}") for index in range(2)]
    results.append(run_shell(f"rm {root}/old-2"))
    expected = ["ENOSPC", "success", "success", (0, "")]
    print(f"expected: write, unlink, unlink, rm = {expected}")
    print(f"actual:   {results} fence_count={cluster.count_fences('mount-0')}")
    return results != expected


run_scenario(run_test, timeout=120)
