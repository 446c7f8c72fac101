"""Nodes must use a server's new address. Usage: SCRIPT LOGMERGE_BINARY [--control]

A server's machine hangs (SIGSTOP), so it cannot be stopped. It is replaced at a new address, and later resumes.
With --control it is killed instead of resumed.
"""

import shutil
import signal
import time

from fixture.isolation import IS_CONTROL, run_scenario
from fixture.loopback_cluster import LoopbackCluster
from fixture.processes import run_shell, send_signal

MAX_RESTART_COUNT = 20


def restart_leaders_until(cluster, predicate):
    """A rolling restart of each leader in turn, until predicate(leader_index) is true. Returns that index."""
    for _ in range(MAX_RESTART_COUNT):
        cluster.wait_for_health()
        leader = f"server-{cluster.get_status()['leader']}"
        cluster.kill_nodes([leader])
        cluster.start_and_mount(leader)
        leader_index = cluster.get_status()["leader"]
        if predicate(leader_index):
            return leader_index
    raise RuntimeError(f"the expected server was not elected (restart_count={MAX_RESTART_COUNT})")


def main(binary, directory, is_control):
    cluster = LoopbackCluster(binary, directory, settings=["lease=2s"])
    cluster.node_config_paths["server-2"] = shutil.copy(cluster.config_path, directory / "old-machine.toml")
    cluster.start_and_mount(*cluster.servers, *cluster.stores, "mount-0")
    # After a restart of all servers, each node asks every server for the leader, and keeps those connections.
    for _ in range(MAX_RESTART_COUNT):
        cluster.wait_for_health()
        cluster.kill_nodes(["server-2"])
        run_shell(f"date > {directory}/mount-0/file; sync {directory}/mount-0/file")
        cluster.kill_nodes(["server-0", "server-1"])
        cluster.start_and_mount("server-2")
        time.sleep(1)
        cluster.start_and_mount("server-0", "server-1")
        if cluster.get_status()["leader"] != 2:
            break
    cluster.wait_for_health()

    old_process = cluster.processes.pop("server-2")
    send_signal(old_process.pid, signal.SIGSTOP)
    time.sleep(10)
    cluster.move_server("server-2", "127.0.7.1")
    del cluster.node_config_paths["server-2"]
    cluster.get_path("server-2").rename(directory / "old-machine")
    cluster.get_path("server-2").mkdir(mode=0o700)
    cluster.start_and_mount("server-2")
    cluster.wait_for_health()
    old_process.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGCONT)

    restart_leaders_until(cluster, lambda leader_index: leader_index == 2)
    code, _ = cluster.run_admin("status", "--wait", timeout=40)
    print(cluster.run_admin("status")[1])
    print("expected: the cluster becomes healthy while the replacement leads")
    print(f"actual: exit_code={code} (124 is a timeout of 20 leases)")
    return int(code != 0)


run_scenario(main)
