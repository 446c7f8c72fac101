"""The forwarded append of a killed process appears after another node has rewritten and synced the file.

Usage: killed-append-follows-rewrite.py LOGMERGE_BINARY [--control]
Mounts 0 and 1 append, so that one becomes the delegate. Both then pause for about 0.5 s, and are not fenced. Meanwhile an
appender on mount 2 is killed and reaped, and mount 3 rewrites the file. With --control no mount pauses.
"""

import mmap
import os
import signal
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import start_process

ATTEMPT_COUNT = 30
CONTENTS = b"rewritten\n"
flags = mmap.mmap(-1, 2)
STOP_APPENDS, START_LAST_APPEND = range(2)


def append_until_stopped(path: Path) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    while not flags[STOP_APPENDS]:
        os.write(descriptor, b"line\n")
        time.sleep(0.001)


def append_once(path: Path) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    while not flags[START_LAST_APPEND]:
        time.sleep(0.001)
    os.write(descriptor, b"append of the killed process\n")


def rewrite_file(path: Path) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_TRUNC)
    os.write(descriptor, CONTENTS)
    os.fsync(descriptor)
    os.close(descriptor)


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=4)
    paused_mounts = [] if is_control else ["mount-0", "mount-1"]
    for attempt in range(1, ATTEMPT_COUNT + 1):
        paths = [cluster.get_mount_point(index) / f"log-{attempt}" for index in range(4)]
        paths[3].touch()
        flags[:] = bytes(2)
        victim_id = start_process(append_once, paths[2])
        appender_ids = [start_process(append_until_stopped, path) for path in paths[:2]]
        time.sleep(0.7)
        flags[STOP_APPENDS] = 1
        for process_id in appender_ids:
            os.waitpid(process_id, 0)
        # The delegate gives up the file's lock.
        rewrite_file(paths[3])
        cluster.signal_nodes(paused_mounts, signal.SIGSTOP)
        flags[START_LAST_APPEND] = 1
        time.sleep(0.3)
        os.kill(victim_id, signal.SIGKILL)
        os.waitpid(victim_id, 0)
        time.sleep(0.1)
        rewrite_file(paths[3])
        first_contents = paths[3].read_bytes()
        cluster.signal_nodes(paused_mounts, signal.SIGCONT)
        time.sleep(1)
        contents = paths[3].read_bytes()
        if contents != CONTENTS:
            break
    print(f"expected: {CONTENTS}, since no process wrote after the rewrite")
    print(
        f"actual:   {first_contents}, and 1 s later {contents} (attempt={attempt}, "
        f"fence_count={sum(map(cluster.count_fences, cluster.mounts))})"
    )
    return contents != CONTENTS


run_scenario(run_test)
