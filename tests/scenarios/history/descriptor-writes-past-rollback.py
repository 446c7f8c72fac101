"""A descriptor whose synced write a rollback has taken back fails until it is closed.

A job writes three records through one descriptor, and syncs each. A rollback takes back the second.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  the descriptor also has an uncommitted write when the servers fail
"""

import os
import re
import signal
from pathlib import Path

from fixture.fences import resume_mount
from fixture.files import get_result
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, run_command, wait_until


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2)
    first, second = cluster.mount_points
    descriptor = os.open(first / "output", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"one\n")
    run_command("sync", "-f", first)
    cluster.signal_nodes(cluster.servers, signal.SIGSTOP)
    for server in cluster.servers:
        cluster.copy_directory(server, f"{server}-copy")
    cluster.signal_nodes(cluster.servers, signal.SIGCONT)

    os.write(descriptor, b"two\n")
    run_command("sync", "-f", first)
    cluster.kill_nodes(cluster.servers)
    if is_control:
        os.write(descriptor, b"more\n")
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
    require((second / "output").read_bytes() == b"one\n", "the second record was not rolled back")

    # A refusal of the uid must not hide the descriptor's own state.
    resume_mount(first)
    results = [get_result(os.write, descriptor, b"three\n"), get_result(os.fsync, descriptor)]
    actual = (results, (second / "output").read_bytes())
    expected = (["EIO", "EIO"], b"one\n")
    print(f"expected: (results, contents)={expected}\nactual:   {actual}")
    return actual != expected


run_scenario(run_test, timeout=200, uses_tmpfs=True)
