"""An ordinary user's directory streams make the mount process use memory and /var/tmp space without a bound.

Usage: SCRIPT LOGMERGE [--control]
--control closes each stream after its listing, and seeks to offset 0 instead of 2.
"""

import contextlib
import ctypes
import os
import resource
import time

from fixture.files import libc, write_file
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import get_mount_pid, start_cluster
from fixture.processes import start_child

USER_ID, NAME_COUNT, STREAM_COUNT, SEEK_COUNT = 47001, 4000, 1000, 4000
MAX_GROWTH_MIB = 300
BUFFER = ctypes.create_string_buffer(1 << 20)


def read_entries(descriptor):
    return libc.getdents64(descriptor, BUFFER, len(BUFFER))


def get_resident_mib(pid):
    return int(open(f"/proc/{pid}/statm").read().split()[1]) * 4096 >> 20


def get_temporary_mib(pid):
    paths = [f"/proc/{pid}/fd/{name}" for name in os.listdir(f"/proc/{pid}/fd")]
    size_bytes = 0
    for path in paths:
        with contextlib.suppress(FileNotFoundError):
            if os.readlink(path).endswith("(deleted)"):
                size_bytes += os.stat(path).st_size
    return size_bytes >> 20


def measure_growth(function, get_usage):
    """Returns the growth of get_usage() while a child process holds the streams that function has opened."""
    (done_read, done_write), (exit_read, exit_write) = os.pipe(), os.pipe()
    first_usage, start_time = get_usage(), time.monotonic()

    def run_and_wait():
        resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0))
        try:
            function()
        finally:
            os.write(done_write, b"x")
        os.read(exit_read, 1)

    wait_for_child = start_child(run_and_wait, USER_ID)
    os.read(done_read, 1)
    growth, seconds = get_usage() - first_usage, time.monotonic() - start_time
    os.write(exit_write, b"x")
    wait_for_child()
    print(f"{function.__name__}: {growth} MiB in {seconds:.1f} s")
    return growth


def main(binary, directory, is_control):
    (mount,) = start_cluster(directory, 1)
    pid, path = get_mount_pid(directory, 0), f"{mount}/names"
    os.mkdir(path)
    os.chown(path, USER_ID, USER_ID)
    for index in range(NAME_COUNT):
        write_file(f"{path}/{index:0255}")

    def keep_streams_open():
        for _ in range(STREAM_COUNT):
            descriptor = os.open(path, os.O_DIRECTORY)
            while read_entries(descriptor) > 0:
                pass
            if IS_CONTROL:
                os.close(descriptor)

    def seek_in_one_stream():
        descriptor = os.open(path, os.O_DIRECTORY)
        read_entries(descriptor)
        os.unlink(f"{path}/{0:0255}")
        for _ in range(SEEK_COUNT):
            os.lseek(descriptor, 0 if IS_CONTROL else 2, os.SEEK_SET)
            read_entries(descriptor)

    initial_mib = get_temporary_mib(pid)
    print(f"initial temporary files: {initial_mib} MiB")
    memory_mib = measure_growth(keep_streams_open, lambda: get_resident_mib(pid))
    # The streams are released asynchronously, and their space would hide the next growth.
    deadline = time.monotonic() + 60
    while get_temporary_mib(pid) > initial_mib:
        assert time.monotonic() < deadline, "closed streams kept their temporary file"
        time.sleep(0.1)
    disk_mib = measure_growth(seek_in_one_stream, lambda: get_temporary_mib(pid))
    print(f"expected: the mount's memory and temporary files each grow by less than {MAX_GROWTH_MIB} MiB")
    print(
        f"actual: {memory_mib} MiB of memory for {STREAM_COUNT} streams, {disk_mib} MiB in /var/tmp for one stream"
    )
    return int(max(memory_mib, disk_mib) >= MAX_GROWTH_MIB)


run_scenario(main)
