"""One process holds a write lock that it has extended record by record. A failover then stalls every client.

Usage: lock-report-stalls-failover.py LOGMERGE [--control]
  --control  the same bytes are locked with one call
"""

import fcntl
import os
import signal
import time

from fixture.isolation import IS_CONTROL, SETUP_FAILED, run_scenario
from fixture.local_cluster import LocalCluster

RECORD_COUNT, RECORD_BYTES = 130000, 100
MAX_FAILOVER_SECONDS = 5


def main(binary, directory, is_control):
    cluster = LocalCluster(binary, directory, "--store-capacity=1GiB")
    mount_a, mount_b = cluster.mounts
    table = os.open(f"{mount_a}/table", os.O_CREAT | os.O_RDWR)
    os.fsync(table)
    if IS_CONTROL:
        fcntl.lockf(table, fcntl.LOCK_EX, RECORD_COUNT * RECORD_BYTES, 0)
    else:
        # Linux joins these adjacent ranges into one lock.
        deadline, locked_count = time.monotonic() + 190, 0
        while locked_count < RECORD_COUNT and time.monotonic() < deadline:
            fcntl.lockf(table, fcntl.LOCK_EX, RECORD_BYTES, locked_count * RECORD_BYTES)
            locked_count += 1
        print(f"locked {locked_count} adjacent records")
        if locked_count < RECORD_COUNT * 0.75:
            return SETUP_FAILED
    unrelated = os.open(f"{mount_b}/unrelated", os.O_CREAT | os.O_WRONLY)
    os.fsync(unrelated)
    os.kill(cluster.get_pid(f"server-{cluster.get_status()['leader']}"), signal.SIGKILL)
    end_time, longest_seconds = time.monotonic() + 20, 0
    while time.monotonic() < end_time:
        start_time = time.monotonic()
        os.write(unrelated, b"x")
        os.fsync(unrelated)
        longest_seconds = max(longest_seconds, time.monotonic() - start_time)
        time.sleep(0.05)
    print(
        f"expected: after the leader is killed, write and fsync on another mount take under {MAX_FAILOVER_SECONDS} s"
    )
    print(f"actual:   the longest took {longest_seconds:.1f} s")
    return 1 if longest_seconds > MAX_FAILOVER_SECONDS else 0


run_scenario(main, 295)
