"""`umount2(2)` succeeds without a commit, with another mount namespace, if the mount's unmount hook has ended or never started.

Usage: SCRIPT LOGMERGE_BINARY [--control]
The mount process is killed after the call has returned, as by a power-off. With --control each file is synced first.
"""

import os
import subprocess

from fixture.files import check_result, libc, write_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.processes import require, run_command, wait_until

PR_CAPBSET_DROP, CAP_SYS_PACCT = 24, 20


def count_hook_processes():
    command = ["pgrep", "--count", "--full", "^unmount-hook"]
    return int(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)


def run_test(binary, directory, is_control):
    cluster = start_servers_and_stores(binary, directory, settings=["lease=3s", "commit_interval=1h"])
    remote, lost_cases = cluster.start_mount(0), []
    # The last case changes this process's bounding set.
    for index, case in enumerate(["remount", "capability"], 1):
        if case == "capability":
            check_result(libc.prctl(PR_CAPBSET_DROP, CAP_SYS_PACCT, 0, 0, 0))
        local = cluster.start_mount(index)
        if case == "remount":
            os.stat(local)
            for mode in ("ro", "rw"):
                run_command(
                    "mount", "--internal-only", "--options-mode", "ignore", "-o", f"remount,{mode}", local
                )
        command = ["unshare", "--mount", "sh", "-c", "echo; exec sleep 120"]
        holder = subprocess.Popen(command, stdout=subprocess.PIPE)
        holder.stdout.readline()
        (write_synced_file if is_control else write_file)(local / case, b"data")
        check_result(libc.umount2(bytes(local), 0))
        cluster.kill_nodes([local.name])
        holder.kill()
        if not (remote / case).exists():
            lost_cases.append(case)
    require(wait_until(lambda: count_hook_processes() <= 1, 30), "a hook process outlived its mount")
    print(f"expected: lost_cases=[]\nactual:   {lost_cases=}")
    return bool(lost_cases)


run_scenario(run_test, timeout=120)
