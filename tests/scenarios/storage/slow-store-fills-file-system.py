"""One store with a slow disk keeps dead blocks, so an empty file system fails writes with ENOSPC.

Usage: SCRIPT LOGMERGE_BINARY [--control]
strace delays each fdatasync of store-0 by 100 ms. A mount rewrites one file of 512 KiB and syncs it, up to 20 times a second.
With --control strace is attached and adds 1 ms.
"""

import collections
import os
import subprocess
import time

from fixture.files import try_call, write_synced_file
from fixture.isolation import run_scenario
from fixture.loopback_cluster import LoopbackCluster
from fixture.processes import log_message

DELAY_MILLISECONDS, DURATION_SECONDS = 100, 50


def run_test(binary, directory, is_control):
    cluster = LoopbackCluster(binary, directory, store_capacity="64MiB", mount_count=1)
    cluster.start_and_mount(*cluster.nodes)
    cluster.wait_for_health()
    injection = f"inject=fdatasync:delay_exit={1000 * (1 if is_control else DELAY_MILLISECONDS)}"
    command = f"strace -qq -f -o /dev/null -e trace=fdatasync -e {injection}"
    subprocess.Popen([*command.split(), "-p", str(cluster.processes["store-0"].pid)])
    results, contents = collections.Counter(), os.urandom(512 << 10)

    def rewrite_file():
        return try_call(write_synced_file, cluster.get_mount_point(0) / "file", contents)

    def log_space():
        status = cluster.get_status()
        store_mib = [store["used_bytes"] >> 20 for store in status["stores"]]
        log_message(f"{status['space']} {store_mib=} healthy={status['healthy']}")

    deadline, next_log_time = time.monotonic() + DURATION_SECONDS, 0
    while time.monotonic() < deadline and not results["ENOSPC"]:
        results[rewrite_file()] += 1
        if time.monotonic() > next_log_time or results["ENOSPC"]:
            next_log_time = time.monotonic() + 5
            log_space()
        time.sleep(0.05)
    print(f"expected: no ENOSPC\nactual:   {dict(results)}")
    return results["ENOSPC"] > 0


run_scenario(run_test, timeout=DURATION_SECONDS + 60, uses_tmpfs=True)
