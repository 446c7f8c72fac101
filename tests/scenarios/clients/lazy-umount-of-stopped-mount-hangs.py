"""`umount --lazy` of a stopped mount hangs, and ignores SIGKILL, although another mount namespace has the file system.

Usage: SCRIPT LOGMERGE_BINARY [--control]
Nothing is uncommitted. --control does not stop the mount process.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.processes import wait_until


def run_test(binary, directory, is_control):
    cluster = start_servers_and_stores(binary, directory)
    mount_point = cluster.start_mount(0)
    os.stat(mount_point)
    time.sleep(1)
    holder = subprocess.Popen(
        ["unshare", "--mount", "sh", "-c", "echo; exec sleep 120"], stdout=subprocess.PIPE
    )
    holder.stdout.readline()
    if not is_control:
        cluster.signal_nodes([mount_point.name], signal.SIGSTOP)
    command = subprocess.Popen(["umount", "--lazy", mount_point])
    has_returned = wait_until(lambda: command.poll() is not None, 25) is not None
    if not has_returned:
        command.kill()
        print("ended by SIGKILL:", wait_until(lambda: command.poll() is not None, 3) is not None)
        if command.poll() is None:
            print(Path(f"/proc/{command.pid}/stack").read_text())
    cluster.signal_nodes([mount_point.name], signal.SIGCONT)
    command.wait(30)
    holder.kill()
    print(f"expected: has_returned=True\nactual:   {has_returned=}")
    return not has_returned


run_scenario(run_test, timeout=90)
