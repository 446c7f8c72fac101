"""Peers without credentials hold idle TCP connections to servers whose RLIMIT_NOFILE is 4,096, Linux's default hard limit.

Usage: idle-connections-end-servers.py LOGMERGE [--control]
  --control  3,000 connections to each server instead of 4,090
"""

import os
import re
import resource
import signal
import socket
import time

from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import LocalCluster
from fixture.processes import start_process

CONNECTION_COUNT = 3000 if IS_CONTROL else 4090


def main(binary, directory, is_control):
    # The setting only makes the servers start a new Raft log segment sooner.
    cluster = LocalCluster(
        binary,
        directory,
        "--store-capacity=1GiB",
        mount_count=1,
        settings=["raft_log_size=256KiB", "intent_record_limit=0"],
        prefix=["prlimit", "--nofile=1024:4096"],
    )
    server_line = re.search(r"servers = \[(.*?)\]", open(cluster.config_path).read(), re.S).group(1)
    addresses = [(host, int(port)) for host, port in re.findall(r'"([.\d]+):(\d+)"', server_line)]
    resource.setrlimit(resource.RLIMIT_NOFILE, (16384, 16384))

    def commit_repeatedly():
        descriptor = os.open(f"{cluster.mounts[0]}/file", os.O_CREAT | os.O_WRONLY)
        while True:
            os.write(descriptor, b"x")
            os.fsync(descriptor)

    writer_pid = start_process(commit_repeatedly)
    connections = []
    for _ in range(CONNECTION_COUNT):
        for address in addresses:
            connections.append(socket.socket())
            connections[-1].setblocking(False)
            connections[-1].connect_ex(address)
        time.sleep(0.0003)
    time.sleep(12)
    for connection in connections:
        connection.close()
    time.sleep(3)
    os.kill(writer_pid, signal.SIGKILL)
    dead_nodes = cluster.list_dead_nodes()
    print("\n".join(cluster.find_log_lines("error: ", node="server-*")))
    print("expected: every server is still running after the connections are closed")
    print(f"actual:   ended processes: {dead_nodes}; status exits with {cluster.run_admin('status')[0]}")
    return 1 if dead_nodes else 0


run_scenario(main)
