"""A mount process that gets SIGKILL between the start of its watchdog and the attachment of its mount never finishes exiting.

Usage: SCRIPT LOGMERGE_BINARY [--control]
--control sends the signal after the mount has appeared.
"""

import contextlib
import os
import random
import subprocess
import time
from pathlib import Path

from fixture.cluster import is_mount_point
from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.processes import require, run_command, wait_until

ATTEMPT_COUNT, EXIT_TIMEOUT = 60, 20


def has_watchdog(process_id):
    with contextlib.suppress(OSError):
        for path in Path(f"/proc/{process_id}/task").glob("*/children"):
            for child_id in path.read_text().split():
                if Path(f"/proc/{child_id}/cmdline").read_bytes().startswith(b"logmerge\0mount-watchdog\0"):
                    return True
    return False


def run_test(binary, directory, is_control):
    cluster = start_servers_and_stores(binary, directory, settings=["lease=3s"])
    for attempt in range(ATTEMPT_COUNT):
        mount_point = directory / f"attempt-{attempt}"
        mount_point.mkdir()
        command = [binary, "mount", "--config", cluster.config_path, mount_point]
        process = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        require(wait_until(lambda: has_watchdog(process.pid), 30, 0.0002), "no watchdog started")
        if is_control:
            require(wait_until(lambda: is_mount_point(mount_point), 30, 0.01), "the mount did not appear")
            os.stat(mount_point)
        time.sleep(random.random() * 0.003)
        process.kill()
        if wait_until(lambda: process.poll() is not None, EXIT_TIMEOUT, 0.01) is None:
            print(f"expected: the process exits\nactual:   it remains after {EXIT_TIMEOUT} s ({attempt=})")
            print(f"is_mounted={is_mount_point(mount_point)}")
            print(*(path.read_text() for path in Path(f"/proc/{process.pid}/task").glob("*/stack")))
            return True
        run_command("umount", "-c", "-i", "-l", mount_point, check=False)
    print(f"the process exited in each of {ATTEMPT_COUNT} attempts")
    return False


run_scenario(run_test, timeout=150)
