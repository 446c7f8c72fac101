"""If a killed mount or its watchdog is the last process of its mount namespace, that process never exits.

Usage: killed-mount-hangs-in-namespace-exit.py BINARY [--control]
The control has another process in the namespace, which exits later.
The script ends a hang by aborting the FUSE connection of its own mount. Until then, `sync` on the host waits.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import LocalCluster, start_small_cluster

EXIT_TIMEOUT_SECONDS = 15


def list_blocked_threads(process_ids: list[int]) -> list[str]:
    descriptions = []
    for process_id in process_ids:
        for stack_path in Path(f"/proc/{process_id}/task").glob("*/stack"):
            if "fuse_conn_destroy" in stack_path.read_text():
                descriptions.append(
                    f"{stack_path.with_name('comm').read_text().strip()} in fuse_conn_destroy"
                )
    return descriptions


def kill_mount(
    cluster: LocalCluster, mount_point: Path, connections_directory: Path, kills_watchdog: bool
) -> list[str]:
    """Return the threads that have not exited EXIT_TIMEOUT_SECONDS after SIGKILL."""
    mount_point.mkdir()
    mount = subprocess.Popen(
        ["unshare", "-m", cluster.binary, "mount", "--config", cluster.config_path, mount_point],
        stderr=subprocess.DEVNULL,
    )
    while f" {mount_point} " not in Path(f"/proc/{mount.pid}/mountinfo").read_text():
        time.sleep(0.1)
    time.sleep(1)
    device = os.stat(f"/proc/{mount.pid}/root{mount_point}").st_dev
    abort_descriptor = os.open(
        connections_directory / str(os.major(device) << 20 | os.minor(device)) / "abort", os.O_WRONLY
    )
    watchdog_id = int(subprocess.check_output(["ps", "-o", "pid=", "--ppid", str(mount.pid)]))
    holder = subprocess.Popen(["nsenter", "-m", "-t", str(mount.pid), "sleep", "4"]) if IS_CONTROL else None
    time.sleep(0.5)
    try:
        for process_id in [mount.pid, watchdog_id][: 1 + kills_watchdog]:
            os.kill(process_id, signal.SIGKILL)
        time.sleep(EXIT_TIMEOUT_SECONDS)
        return list_blocked_threads([mount.pid, watchdog_id])
    finally:
        os.write(abort_descriptor, b"1")
        for process in filter(None, [mount, holder]):
            process.wait()


def main(binary, work_directory, is_control):
    cluster, connections_directory = (
        start_small_cluster(binary, work_directory, 1),
        work_directory / "connections",
    )
    connections_directory.mkdir()
    subprocess.run(["mount", "-t", "fusectl", "none", connections_directory], check=True)
    results = {
        victims: kill_mount(
            cluster, work_directory / f"container-{index}", connections_directory, bool(index)
        )
        for index, victims in enumerate(["mount", "mount and watchdog"])
    }
    print(
        f"expected: no thread remains {EXIT_TIMEOUT_SECONDS} s after SIGKILL\nactual, by killed processes: {results}"
    )
    return int(any(results.values()))


run_scenario(main)
