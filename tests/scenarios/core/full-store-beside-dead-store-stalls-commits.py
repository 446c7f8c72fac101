"""With one of four stores down and the disk of another full, commits must use the writable placement groups."""

import itertools
import mmap
import os
import time

from fixture.files import write_synced_file
from fixture.full_store_cluster import FullStoreCluster
from fixture.isolation import run_scenario
from fixture.processes import require, start_process

FILE_BYTES, MOUNT_COUNT = 1 << 20, 3
WRITE_SECONDS, MAX_SYNC_SECONDS = 70, 10
# When each mount's current write started.
start_times = memoryview(mmap.mmap(-1, 8 * MOUNT_COUNT)).cast("d")


def write_files(mount_point, mount_index):
    for file_index in itertools.count():
        start_times[mount_index] = time.monotonic()
        write_synced_file(mount_point / f"{mount_index}-{file_index}", os.urandom(FILE_BYTES))
        start_times[mount_index] = 0
        time.sleep(1)


def test_commits_beside_full_store(binary, directory, is_control):
    cluster = FullStoreCluster(binary, directory, mount_count=MOUNT_COUNT)
    cluster.start_and_mount(*cluster.nodes)
    cluster.wait_for_health()
    cluster.kill_nodes(cluster.stores[: 2 if is_control else 1])
    cluster.fill_disk(cluster.stores[1])
    time.sleep(6)

    for mount_index, mount_point in enumerate(cluster.mount_points):
        start_process(write_files, mount_point, mount_index)
    longest_durations, end_time = [0] * MOUNT_COUNT, time.monotonic() + WRITE_SECONDS
    while (now := time.monotonic()) < end_time:
        for mount_index, start_time in enumerate(start_times):
            duration = round(now - (start_time or now), 1)
            longest_durations[mount_index] = max(longest_durations[mount_index], duration)
        time.sleep(0.02)
    status = cluster.get_status()
    require(status["unwritable_groups"] <= status["placement_groups"] * 3 // 4, f"status={status}")
    print(f"expected: each write and fsync of 1 MiB takes under {MAX_SYNC_SECONDS} s")
    print(
        f"actual:   longest_durations={longest_durations} s by mount within {WRITE_SECONDS} s, "
        f"unwritable_groups={status['unwritable_groups']} of {status['placement_groups']}"
    )
    return max(longest_durations) >= MAX_SYNC_SECONDS


run_scenario(test_commits_beside_full_store, timeout=200)
