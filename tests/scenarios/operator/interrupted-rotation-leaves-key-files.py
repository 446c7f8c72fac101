"""An interrupted `credentials rotate` leaves private keys in temporary files, and a crashed mount makes the command wait.

Usage: SCRIPT LOGMERGE_BINARY [--control]
One mount has crashed. The command gets SIGINT after 2 s, if it is still running. --control sends no signal.
"""

import os
import signal
import subprocess
import time

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(binary, directory, mount_count=2, store_capacity="1GiB")
    cluster.kill_nodes(["mount-1"])
    time.sleep(15)
    start_time = time.monotonic()
    command = subprocess.Popen(
        cluster.build_command("admin", "credentials", "rotate"),
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    )
    try:
        command.wait(60 if is_control else 2)
    except subprocess.TimeoutExpired:
        command.send_signal(signal.SIGINT)
    print(f"exit_status={command.wait()}, seconds={time.monotonic() - start_time:.1f}")
    cluster.check_command("credentials", "rotate")
    names = [name for name in os.listdir(directory / "credentials") if not name.endswith(".pem")]
    print(f"expected: temporary_files=[]\nactual:   temporary_files={names}")
    return bool(names)


run_scenario(run_test, timeout=90, uses_tmpfs=True)
