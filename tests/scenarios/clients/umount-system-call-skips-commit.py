"""`umount2(2)` succeeds without a commit while only another mount namespace or a newer bind mount has the file system.

Usage: SCRIPT LOGMERGE_BINARY [--control]
The mount process is killed after the call has returned, as by a power-off. --control runs the umount command instead.
"""

import ctypes
import os
import subprocess

from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.processes import require, run_command


def run_test(binary, directory, is_control):
    cluster = start_servers_and_stores(binary, directory, settings=["lease=2s", "commit_interval=1h"])
    remote, lost_cases = cluster.start_mount(0), []
    for index, case in enumerate(["namespace", "bind"], 1):
        local = cluster.start_mount(index)
        (local / case).write_text("data")
        if case == "namespace":
            command = ["unshare", "--mount", "sh", "-c", "echo; exec sleep 60"]
            subprocess.Popen(command, stdout=subprocess.PIPE).stdout.readline()
        else:
            run_command("mount", "--mkdir", "--bind", local, directory / "bind")
        if is_control:
            run_command("umount", local)
        else:
            require(ctypes.CDLL(None).umount2(os.fsencode(local), 0) == 0, f"umount2 failed ({case=})")
        cluster.kill_nodes([local.name])
        if not (remote / case).exists():
            lost_cases.append(case)
    print(f"expected: lost_cases=[]\nactual:   {lost_cases=}")
    return bool(lost_cases)


run_scenario(run_test, timeout=60)
