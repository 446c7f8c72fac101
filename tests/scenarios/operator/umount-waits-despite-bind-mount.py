"""During a store outage, umount waits for a commit although a bind mount or another mount namespace keeps the file system.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the stores keep running.
"""

import signal
import subprocess

from fixture.files import read_file, write_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, run_command, run_shell


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(
        binary, directory, mount_count=3, store_capacity="256MiB", settings=["commit_interval=1h"]
    )
    bound, copied, remote = cluster.mount_points
    for root in (bound, copied):
        write_synced_file(root / root.name, b"old")
    # No directory has an uncommitted change, for which the other mount's stat of its root would wait.
    for root in (bound, copied):
        write_file(root / root.name, b"data")
    command = ["unshare", "--mount", "sh", "-c", "echo; read line"]
    namespace_process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    require(namespace_process.stdout.readline() == b"\n", "unshare failed")
    run_command("mount", "--mkdir", "--bind", bound, directory / "bind")
    if not is_control:
        cluster.signal_nodes(cluster.stores, signal.SIGSTOP)
    exit_statuses = [run_shell(f"umount {root}", timeout=20)[0] for root in (bound, copied)]
    cluster.signal_nodes(cluster.stores, signal.SIGCONT)
    contents = [read_file(remote / root.name) for root in (bound, copied)]
    namespace_process.communicate(b"\n")
    print(
        f"expected: exit_statuses=[0, 0], contents=[b'data', b'data']\nactual:   {exit_statuses=}, {contents=}"
    )
    return (exit_statuses, contents) != ([0, 0], [b"data"] * 2)


run_scenario(run_test, timeout=120)
