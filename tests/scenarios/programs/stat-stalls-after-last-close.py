"""`stat` and `open` take three leases (30 s) if another thread on the node closes the file's last descriptor meanwhile.

Usage: stat-stalls-after-last-close.py BINARY [--control]
No fault is injected. The control closes the descriptor after `stat` has returned.
"""

import os
import random
import threading
import time

from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import start_small_cluster

MAX_ROUND_COUNT = 500
STALL_SECONDS = 15


def main(binary, work_directory, is_control):
    cluster = start_small_cluster(binary, work_directory, 2)
    local_path, remote_path = (mount / "job.log" for mount in cluster.mounts)
    remote_path.write_text("start\n")
    max_seconds = 0.0
    for round_index in range(MAX_ROUND_COUNT):
        descriptor = os.open(local_path, os.O_RDONLY)
        with open(remote_path, "a") as log_file:
            log_file.write("line\n")
            log_file.flush()
            os.fsync(log_file.fileno())
        start_time = time.monotonic()
        stat_thread = threading.Thread(target=os.stat, args=[local_path])
        stat_thread.start()
        if IS_CONTROL:
            stat_thread.join()
        time.sleep(random.uniform(0, 0.002))
        os.close(descriptor)
        stat_thread.join()
        max_seconds = max(max_seconds, time.monotonic() - start_time)
        if max_seconds > STALL_SECONDS:
            break
    print(f"round_count={round_index + 1} is_healthy={cluster.get_status()['healthy']}")
    print(f"expected: every stat returns within {STALL_SECONDS} s (normally milliseconds)")
    print(f"actual: the slowest stat took {max_seconds:.3f} s")
    return int(max_seconds > STALL_SECONDS)


run_scenario(main)
