"""`status` shows no problem although a mount cannot reach one store. Usage: SCRIPT LOGMERGE_BINARY [--control]

With --control the mount keeps writing, so the store is shown as missing writes.
"""

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import wait_until


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(binary, directory, mount_count=1)
    cluster.check_command("merge", "pause")
    cluster.block_traffic(["mount-0"], ["store-0"])
    path = cluster.get_mount_point(0) / "file"
    write_synced_file(path, b"contents")

    def is_reported():
        if is_control:
            write_synced_file(path, b"contents")
        status = cluster.get_status()
        return status["stores"][0]["misses_writes"] or "client" in str(status["problems"])

    duration = wait_until(is_reported, 30, 0.5)
    print(f"expected: status reports the partition\nactual:   {duration=}")
    return duration is None


run_scenario(run_test)
