"""A job stores its output through a mapping on a full file system and removes its input. Both are lost, or the input is at the second attempt.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the file system is not full.
"""

import ctypes
import mmap
import os
from pathlib import Path

from fixture.files import check_result, get_result, libc, read_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import run_in_child

OUTPUT_BYTES = 4 << 20
libc.mmap.restype = ctypes.c_void_p


def store_output(root: Path) -> int:
    contents = read_file(root / "input") * OUTPUT_BYTES
    descriptor = os.open(root / "output", os.O_RDWR)
    # Python's mmap would keep a descriptor, whose close reports the error.
    address = libc.mmap(None, OUTPUT_BYTES, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0)
    os.close(descriptor)
    ctypes.memmove(address, contents, OUTPUT_BYTES)
    check_result(libc.munmap(ctypes.c_void_p(address), OUTPUT_BYTES))
    return 0


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2, store_capacity="64MiB", settings=["lease=4s"])
    local, remote = cluster.mount_points
    write_synced_file(local / "input", b"x")
    descriptor = os.open(local / "output", os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, OUTPUT_BYTES)
    filler = os.open(local / "filler", os.O_WRONLY | os.O_CREAT)
    for length in () if is_control else (1 << 20, 4096):
        while get_result(os.write, filler, os.urandom(length)) == "success":
            pass
    os.fsync(filler)
    os.close(descriptor)
    exit_status = run_in_child(lambda: store_output(local), 60)
    has_output = (remote / "output").read_bytes() == b"x" * OUTPUT_BYTES
    results = [get_result(os.unlink, local / "input") for _ in range(2 if exit_status == 0 else 0)]
    print(
        f"expected: the output is complete, or the input remains\nactual:   {has_output=} {exit_status=} {results=}"
    )
    return not has_output and "success" in results


run_scenario(run_test, timeout=120)
