"""After `umount -f` of a busy mount, its mappings and sendfile must not return data that another mount has replaced.

Usage: forced-umount-keeps-old-data.py LOGMERGE [--control]
With --control, the mount process gets SIGKILL instead. With --map-twice the page has a second mapping.
With --writable the descriptor is open for writing too.
"""

import errno
import mmap
import os
import signal
import subprocess
import sys
import time

from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import LocalCluster


def read_with_sendfile(descriptor):
    reader, writer = os.pipe()
    try:
        count = os.sendfile(writer, descriptor, 0, 100)
        return os.read(reader, count) if count else b""
    except OSError as error:
        return errno.errorcode[error.errno]


def read_mapping(mapping):
    """Read in a child process, which SIGBUS may end."""
    reader, writer = os.pipe()
    if (process_id := os.fork()) == 0:
        os.write(writer, mapping[:3])
        os._exit(0)
    wait_status = os.waitpid(process_id, 0)[1]
    return (
        signal.Signals(os.WTERMSIG(wait_status)).name if os.WIFSIGNALED(wait_status) else os.read(reader, 3)
    )


def test_forced_umount(binary, directory, is_control):
    cluster = LocalCluster(binary, directory)
    mount_points = cluster.mounts
    directory = cluster.directory
    (mount_points[0] / "file").write_bytes(b"old")
    descriptor = os.open(mount_points[1] / "file", os.O_RDWR if "--writable" in sys.argv else os.O_RDONLY)
    mapping = mmap.mmap(descriptor, 3, prot=mmap.PROT_READ)
    assert read_with_sendfile(descriptor) == read_mapping(mapping) == b"old"
    mappings = [
        mapping,
        *([mmap.mmap(descriptor, 3, prot=mmap.PROT_READ)] if "--map-twice" in sys.argv else []),
    ]
    assert all(each_mapping[:3] == b"old" for each_mapping in mappings)
    if IS_CONTROL:
        os.kill(int((directory / "mount-1" / "pid").read_text()), signal.SIGKILL)
    else:
        print(
            "umount -f:",
            subprocess.run(["umount", "-f", mount_points[1]], capture_output=True, text=True).stderr.strip(),
        )
    start_time = time.monotonic()
    writer = os.open(mount_points[0] / "file", os.O_WRONLY)
    os.write(writer, b"new data")
    os.fsync(writer)
    print(f"write and fsync on mount 0 returned after {time.monotonic() - start_time:.1f} s")
    time.sleep(25)
    results = {"sendfile": read_with_sendfile(descriptor), "mapping": read_mapping(mapping)}
    print(
        "expected: 25 s (2.5 leases) after that fsync, each access on mount 1 fails or returns the new data"
    )
    print(f"actual: {results}")
    return b"old" in results.values()


run_scenario(test_forced_umount)
