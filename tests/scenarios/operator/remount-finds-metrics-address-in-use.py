"""A mount must get the metrics address of one that has just been unmounted. Usage: SCRIPT LOGMERGE_BINARY [--control]

A socket that stays open for two seconds stands for the previous process. With --control there is none.
"""

import socket
import subprocess
import time
from pathlib import Path

from fixture.cluster import is_mount_point
from fixture.isolation import run_scenario
from fixture.local_cluster import LocalCluster
from fixture.processes import wait_until


def main(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = LocalCluster(binary, directory, "--set", "lease=10s", mount_count=1)
    mount_point = directory / "shared"
    mount_point.mkdir()
    with socket.create_server(("127.0.0.1", 0 if is_control else 9000)):
        command = cluster.build_command("mount", "mount", mount_point, "--metrics-address=127.0.0.1:9000")
        process = subprocess.Popen(command)
        time.sleep(2)
    wait_until(lambda: is_mount_point(mount_point) or process.poll() is not None, 30)
    is_mounted = is_mount_point(mount_point)
    print(f"expected: is_mounted=True\nactual: {is_mounted=}")
    return not is_mounted


run_scenario(main)
