"""A replaced server's old machine must not make its replacement unhealthy. Usage: SCRIPT LOGMERGE_BINARY [--control]

Server 2 is replaced at another address, as docs/operating/operations.md describes. Its old machine then boots, with
its old cluster.toml. With --control it stays off.
"""

import shutil
import time

from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.processes import log_message

SAMPLE_SECONDS = 6


def main(binary, directory, is_control):
    cluster = start_servers_and_stores(binary, directory, settings=["lease=3s"])
    cluster.node_config_paths["server-2-old"] = shutil.copy(cluster.config_path, directory / "old.toml")
    cluster.kill_nodes(["server-2"])
    cluster.copy_directory("server-2", "server-2-old")
    cluster.addresses["server-2-old"] = cluster.addresses["server-2"]
    cluster.erase_directory("server-2")
    cluster.move_server("server-2", "127.0.9.9")
    cluster.start_nodes(["server-2"])
    cluster.wait_for_health()
    if not is_control:
        cluster.start_nodes(["server-2-old"])

    # The leader must be another server than the replacement.
    while cluster.get_leader() == "server-2":
        cluster.stop_nodes("server-2")
        cluster.start_nodes(["server-2"])
        cluster.wait_for_health()
    # The old machine's first probe, or a slow host, can affect single periods.
    for _ in range(5):
        statuses, deadline = [], time.monotonic() + SAMPLE_SECONDS
        while time.monotonic() < deadline:
            statuses.append(cluster.get_status())
        problems = [problem for status in statuses for problem in status["problems"]]
        log_message(f"status_count={len(statuses)} problem_count={len(problems)} {set(problems)}")
        if not problems:
            break
    print(f"expected: in some period, every status is healthy\nactual: problem_count={len(problems)}")
    return bool(problems)


run_scenario(main)
