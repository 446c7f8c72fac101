"""A process that appends throughout a server outage gets SIGXFSZ under a 1 GiB RLIMIT_FSIZE. One that is killed in it must exit.

Usage: outage-gives-busy-appender-sigxfsz.py LOGMERGE_BINARY [--control] [--stop-mount]
With --control there is no outage. With --stop-mount the mount process is stopped instead of the servers, and nobody is killed.
"""

import os
import resource
import signal
import sys
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, start_process, wait_for_exit, wait_until

LEASE_SECONDS = 4
LINE = b"x" * 99 + b"\n"


def append_lines(path: Path, start_path: Path, stop_path: Path) -> None:
    """Appends once, and then continuously from the creation of start_path to that of stop_path."""
    signal.signal(signal.SIGXFSZ, signal.SIG_DFL)
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 30, 1 << 30))
    descriptor = os.open(path, os.O_RDWR | os.O_APPEND | os.O_CREAT)
    os.write(descriptor, LINE)
    os.fsync(descriptor)
    (start_path.parent / f"{path.name}-ready").touch()
    wait_until(start_path.exists, 100)
    while not stop_path.exists():
        os.write(descriptor, LINE)


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=1, settings=[f"lease={LEASE_SECONDS}s"])
    stops_mount = "--stop-mount" in sys.argv
    nodes = [] if is_control else cluster.mounts if stops_mount else cluster.servers
    process_ids = {
        name: start_process(
            append_lines, cluster.mount_points[0] / name, directory / start, directory / "stop"
        )
        for name, start in [("busy", "early"), ("late", "late"), ("killed", "late")]
    }
    require(wait_until(lambda: len(list(directory.glob("*-ready"))) == 3, 60), "the appenders did not start")
    cluster.signal_nodes(nodes, signal.SIGSTOP)
    (directory / "early").touch()
    time.sleep(1.5 * LEASE_SECONDS)
    (directory / "late").touch()
    time.sleep(1)
    killed_id, killed_status = process_ids.pop("killed"), -signal.SIGKILL
    if not stops_mount:
        os.kill(killed_id, signal.SIGKILL)
        killed_status = wait_for_exit(killed_id, 20)
    cluster.signal_nodes(nodes, signal.SIGCONT)
    late_path = cluster.mount_points[0] / "late"
    wait_until(lambda: late_path.stat().st_size > 100 * len(LINE), 20)
    (directory / "stop").touch()
    exit_statuses = {name: wait_for_exit(process_id, 60) for name, process_id in process_ids.items()}
    print(f"expected: every exit status is 0, killed_status={-signal.SIGKILL}")
    print(f"actual:   exit_statuses={exit_statuses}, killed_status={killed_status}")
    return set(exit_statuses.values()) != {0} or killed_status != -signal.SIGKILL


run_scenario(run_test)
