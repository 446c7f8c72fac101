"""Writes 1 MiB to each of 1,500 files and truncates it to 20,000 bytes. The mount keeps 1 MiB of memory for each file.

Usage: truncated-writes-pin-buffers.py LOGMERGE [--control]
  --control  writes only the 20,000 bytes, which gives the same files
"""

import mmap
import os
import time

from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import LocalCluster

FILE_COUNT, FINAL_BYTES = 1500, 20000
# item_cache_size, block_cache_size and twice dirty_limit are 224 MiB together.
MAX_RSS_MIB = 500


def main(binary, directory, is_control):
    cluster = LocalCluster(binary, directory, "--store-capacity=1GiB", mount_count=1)
    buffer = mmap.mmap(-1, 1 << 20)
    buffer.write(os.urandom(1 << 20))
    for index in range(FILE_COUNT):
        descriptor = os.open(f"{cluster.mounts[0]}/{index}", os.O_CREAT | os.O_WRONLY)
        os.write(descriptor, memoryview(buffer)[:FINAL_BYTES] if IS_CONTROL else buffer)
        os.ftruncate(descriptor, FINAL_BYTES)
        if index == FILE_COUNT - 1:
            os.fsync(descriptor)
        os.close(descriptor)
    time.sleep(15)
    rss_mib = cluster.get_rss_mib("mount-0")
    print(
        f"expected: the idle mount's RSS is under {MAX_RSS_MIB} MiB, for {FILE_COUNT * FINAL_BYTES >> 20} MiB of committed data"
    )
    print(f"actual:   {rss_mib} MiB")
    return 1 if rss_mib > MAX_RSS_MIB else 0


run_scenario(main)
