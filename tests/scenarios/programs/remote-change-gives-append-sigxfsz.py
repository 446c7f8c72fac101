"""Another node's change makes an append to a small file that is open for reading raise SIGXFSZ, under a 1 GiB RLIMIT_FSIZE.

Usage: remote-change-gives-append-sigxfsz.py LOGMERGE_BINARY [--control] [--legacy-kernel]
No fault is injected. With --control the appenders have no limit.
"""

import os
import resource
import signal
from pathlib import Path

from fixture.isolation import IS_CONTROL, KERNEL_OPTIONS, run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import start_process, wait_for_exit

LINE = b"x" * 99 + b"\n"
ROUND_COUNT = 20
CONCURRENT_LINE_COUNT = 200


def set_size_limit() -> None:
    signal.signal(signal.SIGXFSZ, signal.SIG_DFL)
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    if not IS_CONTROL:
        resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 30, 1 << 30))


def append_after_changes(local_path: Path, remote_path: Path, access_mode: int) -> None:
    descriptor = os.open(local_path, access_mode | os.O_APPEND | os.O_CREAT)
    reader, remote_writer = os.open(local_path, os.O_RDONLY), os.open(remote_path, os.O_WRONLY)
    set_size_limit()
    contents, (pipe_reader, pipe_writer) = b"", os.pipe()
    for round_index in range(ROUND_COUNT):
        if round_index % 3 == 2:
            contents = contents[:50]
            os.ftruncate(remote_writer, len(contents))
        else:
            os.pwrite(remote_writer, b"remote", len(contents))
            contents += b"remote"
        for _ in range(3):
            contents += LINE[: os.write(descriptor, LINE)]
        assert os.read(pipe_reader, os.sendfile(pipe_writer, reader, 0, 1 << 16)) == contents


def append_continuously(path: Path, next_call: str | None) -> None:
    set_size_limit()
    descriptor = os.open(path, os.O_RDWR | os.O_APPEND | os.O_CREAT)
    for _ in range(CONCURRENT_LINE_COUNT):
        os.write(descriptor, LINE)
        if next_call == "fsync":
            os.fsync(descriptor)
        elif next_call == "open":
            os.close(descriptor)
            descriptor = os.open(path, os.O_RDWR | os.O_APPEND)


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    mounts = NetworkCluster(binary, directory, mount_count=2, mount_options=KERNEL_OPTIONS).mount_points
    process_ids = {
        name: start_process(append_after_changes, *[mount / name for mount in mounts], access_mode)
        for name, access_mode in [("read-write", os.O_RDWR), ("write-only", os.O_WRONLY)]
    }
    for index, next_call in enumerate([None, "open", "fsync", "fsync"]):
        process_ids[f"shared-{index}"] = start_process(
            append_continuously, mounts[index % 2] / "shared", next_call
        )
    exit_statuses = {name: wait_for_exit(process_id, 200) for name, process_id in process_ids.items()}
    is_complete = (mounts[0] / "shared").read_bytes() == LINE * 4 * CONCURRENT_LINE_COUNT
    print("expected: every exit status is 0, and the shared log is complete")
    print(f"actual:   exit_statuses={exit_statuses}, is_complete={is_complete}")
    return set(exit_statuses.values()) != {0} or not is_complete


run_scenario(run_test)
