"""A read of a block that gives EIO on all three stores waits without limit.

Usage: unreadable-block-blocks-reader.py LOGMERGE_BINARY [--control]
Needs gcc. A preloaded library makes a store's pread fail if the result has a marker, as a bad sector would.
With --control it corrupts those bytes instead.
"""

import errno
import mmap
import os
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, run_command, start_process, wait_until

OBSERVATION_SECONDS = 90
LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
    ssize_t result = syscall(SYS_pread64, descriptor, buffer, length, offset);
    char *marker = result > 0 ? memmem(buffer, result, "BAD-SECTOR", 10) : NULL;
    if (!marker || access(TRIGGER_PATH, F_OK) != 0)
        return result;
    *marker = 0;
    errno = EIO;
    return IS_CONTROL ? result : -1;
}
"""
outcome = mmap.mmap(-1, 64)


def read_file(path: Path) -> None:
    try:
        outcome.write(f"{len(path.read_bytes())} bytes".encode())
    except OSError as error:
        outcome.write(errno.errorcode[error.errno].encode())


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    trigger_path, library_path = directory / "is-failing", directory / "bad_sector.so"
    run_command(
        "gcc",
        "-shared",
        "-fPIC",
        f"-DIS_CONTROL={int(is_control)}",
        f'-DTRIGGER_PATH="{trigger_path}"',
        "-o",
        library_path,
        "-x",
        "c",
        "-",
        stdin_text=LIBRARY_SOURCE,
    )
    cluster = NetworkCluster(binary, directory, mount_count=2)
    cluster.kill_nodes(cluster.stores)
    os.environ["LD_PRELOAD"] = str(library_path)
    cluster.start_nodes(cluster.stores)
    del os.environ["LD_PRELOAD"]
    with open(cluster.get_mount_point(0) / "file", "wb", buffering=0) as file:
        file.write(os.urandom(50_000) + b"BAD-SECTOR" + os.urandom(50_000))
        os.fsync(file.fileno())
    require(
        cluster.run_admin("merge", "wait")[0] == 0 and cluster.run_admin("status", "--wait")[0] == 0,
        "not healthy",
    )
    trigger_path.touch()
    for node in cluster.stores:
        # A store first tries the page cache, without calling pread.
        with open(directory / node / "blocks", "rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    start_process(read_file, cluster.get_mount_point(1) / "file")
    duration = wait_until(lambda: outcome[0], OBSERVATION_SECONDS)
    status = cluster.get_status()
    print(f"status: healthy={status['healthy']} problems={status.get('problems')}")
    print("expected: the read fails with EIO")
    print(
        "actual:   "
        + (
            f"{outcome[:].rstrip(bytes(1)).decode()} after {duration} s"
            if duration is not None
            else f"it was still blocked after {OBSERVATION_SECONDS} s"
        )
    )
    return duration is None


run_scenario(run_test)
