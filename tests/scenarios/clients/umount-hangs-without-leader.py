"""While another mount namespace has the mount, umount waits until the servers answer, instead of for at most 3 s.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--delay]
Nothing is uncommitted. With --control the stores are stopped instead of the servers. --delay lets the lease expire first.
"""

import signal
import subprocess
import sys
import time

from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.processes import run_shell

TIMEOUT_SECONDS = 25


def run_test(binary, directory, is_control):
    cluster = start_servers_and_stores(binary, directory, settings=["lease=3s"])
    local = cluster.start_mount(0)
    holder = subprocess.Popen(
        ["unshare", "--mount", "sh", "-c", "echo; exec sleep 60"], stdout=subprocess.PIPE
    )
    holder.stdout.readline()
    cluster.signal_nodes(cluster.stores if is_control else cluster.servers, signal.SIGSTOP)
    time.sleep(8 if "--delay" in sys.argv else 0)
    exit_status, _ = run_shell(f"umount {local}", TIMEOUT_SECONDS)
    print(f"expected: exit_status=0 within {TIMEOUT_SECONDS} s\nactual:   {exit_status=}")
    return exit_status != 0


run_scenario(run_test, timeout=60)
