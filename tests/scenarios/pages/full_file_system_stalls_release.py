"""On a full file system, stat of a file waits for minutes if another node has modified pages of it.

Mount 0 maps a sparse file, mount 1 fills the file system, and mount 0 stores DIRTY_MIB MiB to the mapping. Mount 1 then calls
stat on that file. After 60 s a third mount removes the file that fills the file system. There is no fault.

Usage: full_file_system_stalls_release.py LOGMERGE [--control]
  --control  the file system is not filled
"""

import mmap
import multiprocessing
import os
import signal
import subprocess
import time

from fixture.files import get_result
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import wait_until

DIRTY_BYTES, CAPACITY = int(os.environ.get("DIRTY_MIB", 64)) << 20, os.environ.get("STORE_CAPACITY", "256MiB")
REMOVAL_SECONDS, TIMEOUT, MAX_EXPECTED_SECONDS = 60, 200, 35


def run_writer(path, stored_event):
    mapping = mmap.mmap(os.open(path, os.O_RDWR), DIRTY_BYTES)
    mapping[:] = b"x" * DIRTY_BYTES
    stored_event.set()
    signal.pause()


def test_stat(binary, directory, is_control):
    cluster = NetworkCluster(binary, directory, mount_count=3, store_capacity=CAPACITY)
    mounts = cluster.mount_points
    descriptor = os.open(mounts[0] / "output", os.O_RDWR | os.O_CREAT)
    os.posix_fallocate(descriptor, 0, DIRTY_BYTES)
    os.fsync(descriptor)
    filler = os.open(mounts[1] / "filler", os.O_WRONLY | os.O_CREAT)
    for length in () if IS_CONTROL else (1 << 20, 4096):
        while get_result(os.write, filler, os.urandom(length)) == "success":
            pass
    os.fsync(filler)
    os.close(filler)
    os.close(descriptor)
    stored_event = multiprocessing.Event()
    multiprocessing.Process(target=run_writer, args=(mounts[0] / "output", stored_event)).start()
    assert stored_event.wait(30)
    start_time = time.monotonic()
    processes, end_times = (
        {"stat": subprocess.Popen(["stat", mounts[1] / "output"], stdout=subprocess.DEVNULL)},
        {},
    )

    def have_all_exited():
        seconds = round(time.monotonic() - start_time, 1)
        if seconds > REMOVAL_SECONDS and "rm" not in processes:
            processes["rm"] = subprocess.Popen(["rm", mounts[2] / "filler"])
        for name, process in processes.items():
            if process.poll() is not None:
                end_times.setdefault(name, seconds)
        return len(end_times) == len(processes)

    wait_until(have_all_exited, TIMEOUT)
    results = {
        name: f"status {process.returncode} at {end_times[name]} s"
        if name in end_times
        else f"blocked at {TIMEOUT} s"
        for name, process in processes.items()
    }
    if "stat" in end_times:
        print(
            f"mount 1 reads {(mounts[1] / 'output').read_bytes().count(b'x')} of {DIRTY_BYTES} stored bytes"
        )
    print(
        f"expected: stat returns within {MAX_EXPECTED_SECONDS} s (3 leases for a change on a full file system)"
    )
    print(f"actual: {results}")
    return end_times.get("stat", TIMEOUT) > MAX_EXPECTED_SECONDS


run_scenario(test_stat, uses_tmpfs=True)
