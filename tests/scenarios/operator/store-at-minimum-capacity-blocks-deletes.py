"""Deletes must work after a resize to the documented minimum. Usage: SCRIPT LOGMERGE_BINARY [--control]

Each store's capacity is lowered to the size of its `blocks` file, rounded up to a zone.
With --control it is lowered to five zones more than that.
"""

import struct

from fixture.files import generate_contents, write_synced_file
from fixture.isolation import IS_CONTROL, run_scenario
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
    for store_index, node in enumerate(cluster.stores):
        cluster.stop_nodes(node)
        zone_bytes = struct.unpack_from("<I", (cluster.get_path(node) / "identity").read_bytes(), 21)[0]
        zone_count = -(-(cluster.get_path(node) / "blocks").stat().st_size // zone_bytes)
        cluster.lower_capacity(
            store_index, cluster.get_path(node), (zone_count + (5 if IS_CONTROL else 0)) * zone_bytes
        )
        cluster.start_and_mount(node)
        cluster.wait_for_health()
    status = cluster.get_status()
    log_message(f"healthy={status['healthy']} problems={status['problems']}")
    code, output = run_shell(f"rm {mount_point}/file-*[02468] && sync {mount_point}", DELETE_TIMEOUT_SECONDS)
    print("expected: rm and sync exit 0")
    print(
        f"actual: code={code} (124 is no exit in {DELETE_TIMEOUT_SECONDS} s) {output} problems={cluster.get_status()['problems'][:2]}"
    )
    return int(code != 0)


run_scenario(main)
