"""Calls on an open directory or file whose creation a fence discarded fail with ESTALE or ENOENT instead of EIO.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the creation is synced.
"""

import ctypes
import os
from pathlib import Path

from fixture.fences import evict_mount, resume_mount
from fixture.files import get_result
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, wait_until

LIBC = ctypes.CDLL(None, use_errno=True)


def read_entries(descriptor: int) -> None:
    """Unlike os.listdir, it calls no fstat first."""
    buffer = ctypes.create_string_buffer(4096)
    if LIBC.getdents64(descriptor, buffer, len(buffer)) < 0:
        raise OSError(ctypes.get_errno(), f"getdents64 failed ({descriptor=})")


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    settings = ["lease=3s", "commit_interval=1h"]
    cluster = NetworkCluster(binary, directory, mount_count=2, store_capacity="256MiB", settings=settings)
    local, remote = cluster.mount_points
    path = local / "directory"
    path.mkdir()
    descriptor = os.open(path, os.O_DIRECTORY)
    file_descriptor = os.open(local / "file", os.O_CREAT | os.O_RDWR)
    if is_control:
        os.fsync(descriptor)
    cluster.block_traffic(["mount-0"], cluster.servers + cluster.stores)
    evict_mount(cluster, local)
    (remote / "probe").touch()
    require((remote / "directory").exists() == is_control, f"wrong state of the directory ({is_control=})")
    cluster.unblock_traffic()
    require(wait_until(lambda: cluster.count_fences("mount-0"), 60), "mount-0 was not fenced")
    require(wait_until((local / "probe").exists, 30), "mount-0 did not rejoin")
    resume_mount(local)
    actual = {"getdents": get_result(read_entries, descriptor)}
    for name, target in [("directory", descriptor), ("file", file_descriptor)]:
        actual[f"fstat {name}"] = get_result(os.fstat, target)
        actual[f"fchmod {name}"] = get_result(os.fchmod, target, 0o700)
        actual[f"flistxattr {name}"] = get_result(os.listxattr, target)
        actual[f"fsync {name}"] = get_result(os.fsync, target)
        actual[f"second fsync {name}"] = get_result(os.fsync, target)
    expected = dict.fromkeys(actual, "success" if is_control else "EIO")
    actual |= {"stat": get_result(os.stat, path), "mkdir": get_result(os.mkdir, path)}
    expected |= (
        {"stat": "success", "mkdir": "EEXIST"} if is_control else {"stat": "ENOENT", "mkdir": "success"}
    )
    actual["reopen file"] = get_result(os.open, local / "file", os.O_CREAT | os.O_RDWR)
    expected["reopen file"] = "success"
    print(f"expected: {expected}\nactual:   {actual}")
    return actual != expected


run_scenario(run_test, timeout=90)
