"""A `credentials rotate` that fails and changes no file makes every mount commit each change for an hour.

Usage: SCRIPT LOGMERGE_BINARY [--control]
The credentials directory is read-only on the administrator's machine. With --control the command is not run.
"""

import time

from fixture.files import write_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, run_command

FILE_COUNT = 500


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(binary, directory, mount_count=1, settings=["lease=2s"], store_capacity="1GiB")

    def measure_creations(path):
        path.mkdir()
        start_count, start_time = cluster.get_status()["commit_count"], time.monotonic()
        for index in range(FILE_COUNT):
            write_file(path / str(index), b"data")
        rate = round(FILE_COUNT / (time.monotonic() - start_time))
        return cluster.get_status()["commit_count"] - start_count, rate

    print(
        "before: (commit_count, files_per_second) =", measure_creations(cluster.get_mount_point(0) / "before")
    )
    run_command("mount", "--bind", "-o", "ro", directory / "credentials", directory / "credentials")
    if not is_control:
        exit_status, output = cluster.run_admin("credentials", "rotate")
        print(output)
        require(exit_status != 0, "the rotation succeeded")
    time.sleep(10)
    commit_count, rate = measure_creations(cluster.get_mount_point(0) / "after")
    print(f"expected: a few commits\nactual:   {commit_count=}, files_per_second={rate}")
    return commit_count >= FILE_COUNT


run_scenario(run_test)
