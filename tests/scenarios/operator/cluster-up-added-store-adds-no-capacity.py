"""A store that `cluster up` adds must take an equal share. Usage: SCRIPT LOGMERGE_BINARY [--control]

With --control the cluster has four stores from the start.
"""

import json
import subprocess
import sys

from fixture.isolation import IS_CONTROL, run_scenario


def main(binary, directory, is_control):
    def run_command(*arguments):
        return subprocess.check_output([sys.argv[1], *map(str, arguments)], timeout=120)

    cluster_directory = directory / "cluster"
    initial_store_count = 4 if IS_CONTROL else 3
    run_command(
        "cluster",
        "up",
        cluster_directory,
        "--mounts",
        0,
        "--stores",
        initial_store_count,
        "--store-capacity",
        "1GiB",
    )
    run_command("cluster", "up", cluster_directory, "--stores", 4)
    status = json.loads(
        run_command("status", "--wait", "--json", "--config", cluster_directory / "cluster.toml")
    )
    run_command("cluster", "down", cluster_directory)
    capacity_ratio = status["space"]["capacity_bytes"] / status["stores"][0]["capacity_bytes"]
    print("expected: 192 groups on each store, capacity_ratio=1.20 (cluster to one store)")
    print(
        f"actual: {[(store['address'], store['groups']) for store in status['stores']]}, capacity_ratio={capacity_ratio:.2f}"
    )
    return int(capacity_ratio < 1.1)


run_scenario(main)
