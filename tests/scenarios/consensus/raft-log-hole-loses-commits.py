"""One follower's log segment with the contents of another segment makes the whole cluster lose commits.

Usage: raft-log-hole-loses-commits.py LOGMERGE_BINARY [--control]
A stopped follower's third segment is overwritten with its second, as by misdirected writes or cross-linked extents. It
starts, `status --wait` returns, and the leader is restarted. With --control the segment is overwritten with random bytes.
"""

import collections
import errno
import mmap
import os
import signal
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import log_message, require, start_process, wait_until

SAMPLE_COUNT = 30


def build_contents(index: int) -> bytes:
    return f"{index:08}".encode() * 2000


def write_file(mount_point: Path, index: int) -> None:
    with open(mount_point / f"file-{index}", "wb", buffering=0) as file:
        file.write(build_contents(index))
        os.fsync(file.fileno())


def read_file(mount_point: Path, index: int, results: memoryview, result_index: int) -> None:
    try:
        results[result_index] = (
            -1 if (mount_point / f"file-{index}").read_bytes() == build_contents(index) else -2
        )
    except OSError as error:
        results[result_index] = error.errno


def read_files(cluster: NetworkCluster, file_count: int) -> dict[str, int]:
    """Read SAMPLE_COUNT evenly spaced files on a new mount. Return the number of files with each result."""
    results = memoryview(mmap.mmap(-1, 8 * SAMPLE_COUNT)).cast("q")
    cluster.start_nodes(cluster.mounts)
    if wait_until(lambda: cluster.is_mounted("mount-0"), 30) is not None:
        for index in range(SAMPLE_COUNT):
            start_process(
                read_file, cluster.get_mount_point(0), index * file_count // SAMPLE_COUNT, results, index
            )
            wait_until(lambda: results[index], 0.2, 0.005)
        wait_until(lambda: all(results), 35)
    names = {0: "blocked", -1: "intact", -2: "wrong", **errno.errorcode}
    counts = dict(collections.Counter(names[result] for result in results))
    cluster.kill_nodes(cluster.mounts, signal.SIGKILL if "blocked" in counts else signal.SIGTERM)
    return counts


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    # Without the intent log, each fsync adds an entry to the Raft log.
    settings = ["raft_log_size=2MiB", "intent_record_limit=0"]
    cluster = NetworkCluster(binary, directory, mount_count=1, settings=settings)
    leader = cluster.get_leader()
    # A leader that shuts down passes the leadership to the next index.
    follower = cluster.servers[(cluster.servers.index(leader) + 1) % 3]
    file_count = 0
    while len(segments := sorted((directory / follower).glob("raft-log-*"))) < 4:
        write_file(cluster.get_mount_point(0), file_count)
        file_count += 1
    cluster.kill_nodes(cluster.mounts + [follower], signal.SIGTERM)
    contents = segments[1].read_bytes()
    segments[2].write_bytes(os.urandom(len(contents)) if is_control else contents)
    cluster.start_nodes([follower])
    exit_status, output = cluster.run_admin("status", "--wait", timeout=40)
    log_message(
        f"status --wait after the follower's start: exit_status={exit_status}; "
        f"corruption logged={'corrupt' in cluster.read_log(follower)}"
    )
    require(exit_status == 0, f"status --wait failed (output={output})")
    log_message(f"before the failover: {read_files(cluster, file_count)}")
    cluster.kill_nodes([leader], signal.SIGTERM)
    cluster.start_nodes([leader])
    time.sleep(15)
    log_message(
        f"corrupt server={follower} leader={cluster.get_leader()} healthy={cluster.get_status()['healthy']}"
    )
    actual = read_files(cluster, file_count)
    cluster.kill_nodes([follower], signal.SIGTERM)
    time.sleep(5)
    log_message(f"with only the intact servers: {read_files(cluster, file_count)}")
    print(cluster.run_admin("status")[1])
    expected = {"intact": SAMPLE_COUNT}
    print(f"expected: {expected}\nactual:   {actual}")
    return actual != expected


run_scenario(run_test)
