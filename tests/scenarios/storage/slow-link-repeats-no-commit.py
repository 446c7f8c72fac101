"""A mount whose own writes congest its link must not take the stores for dead, and write its commit again.

Usage: SCRIPT LOGMERGE_BINARY [--control]
There are 12 stores, so the mount could use other placement groups. With --control its link is ten times as fast.
"""

import os

from fixture.isolation import run_scenario, skip_without_queue_discipline
from fixture.network_cluster import NetworkCluster
from fixture.processes import run_command, run_shell

FILE_BYTES, TIMEOUT_SECONDS = 16 << 20, 60
# The three replicas, and a margin for headers and retransmissions.
MAX_SENT_BYTES = 4 * FILE_BYTES


def list_tbf_options(rate):
    return ["tbf", "rate", rate, "burst", "64kb", "latency", "50ms"]


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(binary, directory, mount_count=1, store_count=12, store_capacity="256MiB")
    options = list_tbf_options("200mbit" if is_control else "20mbit")
    run_command("tc", "-n", "mount-0", "qdisc", "add", "dev", "eth0", "root", *options)
    source_path = directory / "source"
    source_path.write_bytes(os.urandom(FILE_BYTES))
    command = f"dd if={source_path} of={cluster.get_mount_point(0)}/file bs=1M conv=fsync status=none"
    exit_status, _ = run_shell(command, TIMEOUT_SECONDS)
    sent_bytes = int(run_shell("tc -n mount-0 -s qdisc show dev eth0")[1].split("Sent ")[1].split()[0])
    print(f"expected: exit_status=0, sent_bytes<={MAX_SENT_BYTES}\nactual:   {exit_status=}, {sent_bytes=}")
    return exit_status != 0 or sent_bytes > MAX_SENT_BYTES


skip_without_queue_discipline(*list_tbf_options("20mbit"))
run_scenario(run_test, uses_tmpfs=True)
