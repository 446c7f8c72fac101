"""A forwarded append that is in flight when its mount is fenced does not return while other nodes append to the file.

Usage: append-hangs-after-fence.py LOGMERGE_BINARY [--control]
With --control the partition lasts 4 s instead of 14 s, so the mount is not fenced.
"""

import mmap
import os
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import log_message, require, start_process, wait_until

MOUNT_COUNT = 5
LAST_INDEX = MOUNT_COUNT - 1
OBSERVATION_SECONDS = 45
shared_memory = memoryview(mmap.mmap(-1, 4096)).cast("q")
return_counts, stop_flags = shared_memory[:MOUNT_COUNT], shared_memory[MOUNT_COUNT : 2 * MOUNT_COUNT]


def append_lines(path: Path, index: int) -> None:
    """Count every write that returns, including one that fails."""
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    while not stop_flags[index]:
        try:
            os.write(descriptor, f"{index} {return_counts[index]}\n".encode())
        except OSError as error:
            print(f"mount {index}: write failed: {error}")
            stop_flags[index] = 1
        return_counts[index] += 1
        time.sleep(0 if index == LAST_INDEX else 0.001)


def run_round(cluster: NetworkCluster, round_index: int, is_control: bool) -> bool:
    isolated_node, isolated_mount = cluster.mounts[LAST_INDEX], cluster.get_mount_point(LAST_INDEX)
    log_name, output_name = f"log-{round_index}", f"output-{round_index}"
    (cluster.get_mount_point(0) / log_name).touch()
    (isolated_mount / output_name).write_text("data")
    process_ids, start_fence_count = [], cluster.count_fences(isolated_node)
    for index in range(MOUNT_COUNT):
        return_counts[index] = stop_flags[index] = 0
        # The last mount starts last, so it is unlikely to be the delegate.
        time.sleep(2 if index == LAST_INDEX else 0)
        process_ids.append(start_process(append_lines, cluster.get_mount_point(index) / log_name, index))
    require(wait_until(lambda: return_counts[LAST_INDEX] > 10, 30, 0.01), "the last mount does not append")

    log_message(f"disconnecting {isolated_node}")
    cluster.block_traffic([isolated_node], cluster.servers + cluster.stores)
    # This read waits for a lock of the disconnected mount, so the leader fences it after 11 s.
    start_process((cluster.get_mount_point(0) / output_name).read_text)
    time.sleep(4 if is_control else 14)
    blocked_count = return_counts[LAST_INDEX]
    cluster.unblock_traffic()
    (isolated_mount / f"probe-{round_index}").write_text("data")
    fence_count = cluster.count_fences(isolated_node) - start_fence_count
    log_message(f"{isolated_node} works again: fence_count={fence_count}")
    require(fence_count == (0 if is_control else 1), "unexpected fence_count")

    start_counts = list(return_counts)
    delay = wait_until(lambda: return_counts[LAST_INDEX] > blocked_count, OBSERVATION_SECONDS)
    log_message(
        f"returned after {delay} s; writes per mount meanwhile: "
        f"{[count - start for count, start in zip(return_counts, start_counts)]}; "
        f"healthy={cluster.get_status()['healthy']}"
    )
    for index in range(MOUNT_COUNT):
        stop_flags[index] = 1
    if delay is None:
        stop_delay = wait_until(lambda: return_counts[LAST_INDEX] > blocked_count, 20)
        log_message(f"the write returned {stop_delay} s after the other mounts stopped appending")
        return True
    for process_id in process_ids:
        os.waitpid(process_id, 0)
    return False


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=MOUNT_COUNT)
    is_blocked = any(run_round(cluster, round_index, is_control) for round_index in range(3))
    print("expected: the blocked write returns within seconds after its mount has reconnected")
    print(
        "actual:   "
        + (f"it was still blocked after {OBSERVATION_SECONDS} s" if is_blocked else "it returned")
    )
    return is_blocked


run_scenario(run_test)
