"""umount of a mount with the documented fstab option _netdev succeeds without a commit.

Usage: SCRIPT LOGMERGE_BINARY [--control]
The mount process is killed after umount has returned, as by a power-off. --control leaves out _netdev.
It needs packaging/ two levels above PYTHONPATH.
"""

import os
import signal
import subprocess

from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.packaging import install_helper
from fixture.processes import run_command, send_signal


def run_test(binary, directory, is_control):
    cluster = start_servers_and_stores(binary, directory, settings=["lease=2s", "commit_interval=1h"])
    local, remote = directory / "local", cluster.start_mount(0)
    install_helper(binary, directory)
    options = f"config={cluster.config_path},log={directory}/helper.log" + ("" if is_control else ",_netdev")
    run_command("mount", "--mkdir", "-t", "logmerge", "-o", options, "logmerge", local)
    process_id = int(subprocess.check_output(["pgrep", "--oldest", "--full", f"^logmerge mount .* {local}$"]))
    (local / "file").write_text("data")
    run_command("umount", local)
    send_signal(process_id, signal.SIGKILL)
    names = os.listdir(remote)
    print(f"expected: names=['file']\nactual:   {names=}")
    return names != ["file"]


run_scenario(run_test, timeout=60, uses_tmpfs=True)
