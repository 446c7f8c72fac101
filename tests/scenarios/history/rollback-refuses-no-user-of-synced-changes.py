"""A rollback takes back a job's synced output, but its mount does not refuse that uid, so the job then removes the input.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  the job also has an uncommitted change when the servers fail
"""

import os
import re
import signal
from pathlib import Path

from fixture.fences import list_refused_uids, run_as_user
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, wait_until

UID = 1000


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2)
    first, second = cluster.mount_points
    job = first / "job"
    job.mkdir()
    os.chown(job, UID, UID)
    require(run_as_user(UID, job, "echo data > input && sync -f .") == 0, "the input was not written")
    cluster.signal_nodes(cluster.servers, signal.SIGSTOP)
    for server in cluster.servers:
        cluster.copy_directory(server, f"{server}-copy")
    cluster.signal_nodes(cluster.servers, signal.SIGCONT)

    require(run_as_user(UID, job, "cp input output && sync -f .") == 0, "the output was not written")
    cluster.kill_nodes(cluster.servers)
    require(not is_control or run_as_user(UID, job, "echo x >> output") == 0, "the uncommitted change failed")
    for server in cluster.servers:
        cluster.copy_directory(f"{server}-copy", server)
    cluster.start_nodes(cluster.servers)
    codes: list[str] = []
    wait_until(
        lambda: codes.extend(re.findall(r"--confirm (\w+)", cluster.run_admin("recover")[1])) or codes, 60, 1
    )
    require(bool(codes), "recover printed no code")
    cluster.check_command("recover", "--confirm", codes[0], timeout=120)
    require(
        wait_until(lambda: "replay finished" in cluster.read_log("mount-0"), 60), "mount-0 did not rejoin"
    )
    require("output" not in os.listdir(second / "job"), "the output was not rolled back")

    removal_status = run_as_user(UID, job, "rm input")
    actual = (list_refused_uids(first), sorted(os.listdir(second / "job")))
    print(f"expected: (refused_uids, names)={([UID], ['input'])}\nactual:   {actual} {removal_status=}")
    return actual[1] != ["input"]


run_scenario(run_test, timeout=200)
