"""A read-only remount that fails with EBUSY must not make later changes wait for their commits.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--bind]
A change that survives the mount's crash was committed. --control omits the remount. --bind makes a bind mount instead.
"""

import sys

from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.processes import require, run_command


def run_test(binary, directory, is_control):
    cluster = start_servers_and_stores(binary, directory, settings=["lease=2s", "commit_interval=1h"])
    remote, local = cluster.start_mount(0), cluster.start_mount(1)
    with open(local / "log", "w"):
        if "--bind" in sys.argv and not is_control:
            run_command("mount", "--mkdir", "--bind", local, directory / "bind")
        elif not is_control:
            command = ["mount", "--internal-only", "--options-mode", "ignore", "-o", "remount,ro", local]
            require(run_command(*command, check=False) != 0, "the remount succeeded")
    (local / "directory").mkdir()
    cluster.kill_nodes([local.name])
    is_committed = (remote / "directory").exists()
    print(f"expected: is_committed=False\nactual:   {is_committed=}")
    return is_committed


run_scenario(run_test, timeout=60)
