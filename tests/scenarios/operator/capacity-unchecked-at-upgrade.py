"""A store accepts a capacity at which it cannot write, if that is lowered at the upgrade from the previous release.

Usage: SCRIPT LOGMERGE_BINARY [--control]
That release wrote no `capacity` file, so this deletes it. With --control the file stays.
"""

import struct

from fixture.files import generate_contents, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import log_message, run_shell

FILE_COUNT = 120
DELETE_TIMEOUT_SECONDS = 60


def main(binary, directory, is_control):
    cluster = NetworkCluster(
        binary, directory, store_capacity="256MiB", settings=["lease=4s"], is_started=False
    )
    mount_point = cluster.get_path("mount-0")
    cluster.start_and_mount(*cluster.servers, *cluster.stores, "mount-0")
    for index in range(FILE_COUNT):
        write_synced_file(mount_point / f"file-{index}", generate_contents(str(index), 1 << 20))
    cluster.check_command("merge", "wait")
    cluster.stop_nodes("mount-0")
    cluster.stop_nodes(*cluster.servers, *cluster.stores)
    for store_index, node in enumerate(cluster.stores):
        if not is_control:
            (cluster.get_path(node) / "capacity").unlink()
        zone_bytes = struct.unpack_from("<I", (cluster.get_path(node) / "identity").read_bytes(), 21)[0]
        zone_count = -(-(cluster.get_path(node) / "blocks").stat().st_size // zone_bytes)
        cluster.lower_capacity(store_index, cluster.get_path(node), zone_count * zone_bytes)
    cluster.start_and_mount(*cluster.servers, *cluster.stores, "mount-0")
    status = cluster.get_status()
    log_message(f"healthy={status['healthy']} problems={status['problems']}")
    code, output = run_shell(f"rm {mount_point}/file-*[02468] && sync {mount_point}", DELETE_TIMEOUT_SECONDS)
    print("expected: rm and sync exit 0")
    print(
        f"actual: code={code} (124 is no exit in {DELETE_TIMEOUT_SECONDS} s) {output} problems={cluster.get_status()['problems'][:2]}"
    )
    return int(code != 0)


run_scenario(main)
