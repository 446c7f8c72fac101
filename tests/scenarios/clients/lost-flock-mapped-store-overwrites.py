"""After a fence, stores through a mapping that were made under a lost flock lock overwrite the next holder's data.

Usage: SCRIPT LOGMERGE_BINARY [--control]
One writer has inherited the lock from flock(1). The other closes its lock before msync.
With --control the only writer has locked the file itself, and keeps it open.
"""

import fcntl
import os
import subprocess
import sys
from pathlib import Path

from fixture.files import read_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, run_shell, wait_until

WRITER_SOURCE = """
import contextlib, fcntl, mmap, os, sys
variant = sys.argv[1]
if variant != "inherited":
    lock_descriptor = os.open(f"{variant}.lock", os.O_RDONLY)
    fcntl.flock(lock_descriptor, fcntl.LOCK_EX)
mapping = mmap.mmap(os.open(variant, os.O_RDWR), 3)
print("locked", flush=True)
input()
mapping[:] = b"OLD"
if variant == "closed":
    with contextlib.suppress(OSError):
        os.close(lock_descriptor)
mapping.flush()
"""


def start_writer(mount_point: Path, variant: str) -> subprocess.Popen[bytes]:
    write_synced_file(mount_point / f"{variant}.lock", b"")
    write_synced_file(mount_point / variant, b"000")
    prefix = ["flock", f"{variant}.lock"] if variant == "inherited" else []
    command = [*prefix, sys.executable, "-I", "-c", WRITER_SOURCE, variant]
    writer = subprocess.Popen(command, cwd=mount_point, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    require(writer.stdout is not None and writer.stdout.readline() == b"locked\n", "no lock was acquired")
    return writer


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2, store_capacity="256MiB", settings=["lease=3s"])
    local, remote = cluster.mount_points
    variants = ["own"] if is_control else ["inherited", "closed"]
    writers = {variant: start_writer(local, variant) for variant in variants}
    cluster.block_traffic(cluster.servers, ["mount-0"])
    for variant in variants:
        fcntl.flock(os.open(remote / f"{variant}.lock", os.O_RDWR), fcntl.LOCK_EX)
        os.write(os.open(remote / variant, os.O_WRONLY | os.O_SYNC), b"NEW")
    cluster.unblock_traffic()
    require(wait_until(lambda: cluster.count_fences("mount-0"), 30), "mount-0 was not fenced")
    require(run_shell(f"ls {local}")[0] == 0, "mount-0 did not rejoin")
    print("expected: an error, contents=b'NEW'")
    for variant, writer in writers.items():
        writer.communicate(b"\n")
        contents = read_file(remote / variant)
        print(f"actual:   variant={variant}, exit_status={writer.returncode}, contents={contents!r}")
    return any(read_file(remote / variant) != b"NEW" for variant in variants)


run_scenario(run_test, timeout=90)
