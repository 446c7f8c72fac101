"""On the mount that applies forwarded appends, a file that is open for reading keeps its old size.

cat then misses lines that other nodes have synced, and a write at SEEK_END overwrites them.

Usage: delegate-reads-stale-log.py LOGMERGE_BINARY [--control]
No fault is injected. With --control, each appender holds a lock on a private file, so no append is forwarded.
"""

import fcntl
import mmap
import os
import subprocess
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import start_process

MOUNT_COUNT = 4
ROUND_COUNT = 16
LINE = b"x" * 15 + b"\n"
shared_memory = memoryview(mmap.mmap(-1, 4096)).cast("q")
append_counts, stop_flags = shared_memory[:MOUNT_COUNT], shared_memory[MOUNT_COUNT : 2 * MOUNT_COUNT]


def append_lines(path: Path, index: int, is_control: bool) -> None:
    if is_control:
        fcntl.flock(os.open(path.with_name(f"private-{index}"), os.O_CREAT | os.O_RDWR), fcntl.LOCK_EX)
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    while not stop_flags[index]:
        os.write(descriptor, LINE)
        append_counts[index] += 1
        time.sleep(0.001)
    os.fsync(descriptor)


def read_to_end(descriptor: int) -> bytes:
    contents = b""
    while part := os.read(descriptor, 1 << 20):
        contents += part
    return contents


def run_round(cluster: NetworkCluster, name: str, is_writing: bool, is_control: bool) -> tuple[bool, bool]:
    """Return whether a read was stale, and whether synced lines were lost."""
    paths = [cluster.get_mount_point(index) / name for index in range(MOUNT_COUNT)]
    paths[0].touch()
    for index in range(MOUNT_COUNT):
        append_counts[index] = stop_flags[index] = 0
    process_ids = [
        start_process(append_lines, paths[index], index, is_control) for index in range(MOUNT_COUNT)
    ]
    time.sleep(0.5)
    start_counts = list(append_counts)
    time.sleep(0.3)
    # The delegate appends without a round trip, so it is the fastest mount.
    reader_index = max(range(MOUNT_COUNT), key=lambda index: append_counts[index] - start_counts[index])
    stop_flags[reader_index] = 1
    os.waitpid(process_ids.pop(reader_index), 0)

    reader_path, other_path = paths[reader_index], paths[(reader_index + 1) % MOUNT_COUNT]
    reader = os.open(reader_path, os.O_RDWR if is_writing else os.O_RDONLY)
    read_to_end(reader)
    time.sleep(0.05)
    for index in range(MOUNT_COUNT):
        stop_flags[index] = 1
    for process_id in process_ids:
        os.waitpid(process_id, 0)
    # Every appender has synced and exited.
    time.sleep(1)
    line_count = sum(append_counts)
    true_size = line_count * len(LINE)
    if is_writing:
        end_offset = os.lseek(reader, 0, os.SEEK_END)
        os.write(reader, b"T" * 63 + b"\n")
        os.fsync(reader)
        lost_count = line_count - other_path.read_bytes().count(LINE)
        print(f"{name}: true_size={true_size} SEEK_END={end_offset} overwritten_line_count={lost_count}")
        os.close(reader)
        return False, lost_count > 0
    read_size = len(os.pread(reader, 1 << 24, 0))
    cat_size = len(subprocess.check_output(["cat", reader_path]))
    print(f"{name}: true_size={true_size} pread_size={read_size} cat_size={cat_size}")
    os.close(reader)
    return min(read_size, cat_size) != true_size, False


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=MOUNT_COUNT)
    results = [run_round(cluster, f"log-{index}", index % 2 == 1, is_control) for index in range(ROUND_COUNT)]
    stale_count, loss_count = map(sum, zip(*results))
    print("expected: pread and cat return every synced line, and a write at SEEK_END overwrites none")
    print(
        f"actual:   reads missed lines in {stale_count} of {ROUND_COUNT // 2} rounds, and lines were overwritten in "
        f"{loss_count} of {ROUND_COUNT // 2} (fence_count={sum(map(cluster.count_fences, cluster.mounts))})"
    )
    return stale_count + loss_count > 0


run_scenario(run_test)
