"""`logmerge find` exits 0 only if its output has every call that had returned.

A mount rewrites an old file and is paused, first for less than its lease, and then until it is fenced.
--control does not pause it.
"""

import os
import signal
import subprocess
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.local_cluster import LocalCluster
from fixture.processes import run_command

PAUSE_SECONDS = 4
INCOMPLETE_STATUS = 3


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = LocalCluster(binary, directory, mount_count=1, settings=["commit_interval=1h"])
    path = cluster.mounts[0] / "result"

    def scan_beside_paused_mount(pause_seconds: int) -> tuple[int, str]:
        path.write_text("last year's result")
        os.utime(path, (0, 0))
        cluster.check_command("du", "/")
        path.write_text("today's result")
        if not is_control:
            cluster.signal_node("mount-0", signal.SIGSTOP)
        command = cluster.build_command("admin", "find", "/", "--type=f", "--older-than=30days")
        scan = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        try:
            scan.wait(pause_seconds)
        except subprocess.TimeoutExpired:
            pass
        cluster.signal_node("mount-0", signal.SIGCONT)
        output = scan.communicate(timeout=60)[0]
        run_command("sync", "-f", path)
        return scan.returncode, output

    results = [scan_beside_paused_mount(seconds) for seconds in (PAUSE_SECONDS, 90)]
    print(f"expected: no path, or exit status {INCOMPLETE_STATUS}, which the second scan must have")
    print(f"actual: {results=}")
    is_silently_wrong = any(result != (0, "") and result[0] != INCOMPLETE_STATUS for result in results)
    return is_silently_wrong or (results[1][0] == INCOMPLETE_STATUS) == is_control


run_scenario(run_test, uses_tmpfs=True)
