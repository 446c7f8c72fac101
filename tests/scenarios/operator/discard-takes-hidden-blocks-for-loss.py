"""`discard-lost-metadata` does not list an intact node as lost while its stores' disks fail every read, also after their restart.

The stores start while the pages with their records are unreadable, so their indexes lack those blocks. The disks then fail as a
whole. No stored byte changes. With --control the stores start before the errors.
"""

import os
import re
from pathlib import Path

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.processes import require, wait_until
from fixture.unreadable_intent_log import MARKER, FaultyStoreCluster

NODE_MARKER = b"sample-name"


def set_read_errors(cluster: FaultyStoreCluster, is_failing: bool) -> None:
    for store, disk in cluster.disks.items():
        with open(cluster.get_path(store) / "blocks", "rb") as file:
            disk.unreadable_flags[:] = bytes([is_failing]) * len(disk.unreadable_flags)
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = FaultyStoreCluster(binary, directory)
    cluster.start_nodes(cluster.servers + cluster.stores)
    cluster.wait_for_health()
    mount_point = cluster.start_mount(0)
    # Its data fills the page with the zone's header, which has to stay readable.
    write_synced_file(mount_point / "padding", os.urandom(50_000))
    write_synced_file(mount_point / NODE_MARKER.decode(), MARKER)
    cluster.stop_nodes("mount-0")
    cluster.wait_for_health()

    cluster.kill_nodes(cluster.stores)
    for store in [] if is_control else cluster.stores:
        cluster.make_pages_unreadable(store, lambda page: NODE_MARKER in page)
        require(cluster.disks[store].count_unreadable_sectors() > 0, f"no page has the node ({store=})")
    cluster.start_nodes(cluster.stores)
    require(
        wait_until(lambda: ("unreadable" in cluster.run_admin("fsck")[1].lower()) != is_control, 60, 1),
        "fsck did not read the stores",
    )
    set_read_errors(cluster, True)
    exit_status, output = cluster.run_admin("discard-lost-metadata", timeout=100)
    print(f"discard-lost-metadata ({exit_status=}): {output[-900:]}")
    set_read_errors(cluster, False)
    cluster.kill_nodes(cluster.stores)
    cluster.start_nodes(cluster.stores)
    require((cluster.start_mount(1) / NODE_MARKER.decode()).read_bytes() == MARKER, "the node is not intact")

    actual = (bool(re.search(r"--confirm \w+", output)), "cannot read its disk" in output)
    print(f"expected: (is_listed_as_lost, names_disk)={(False, True)}\nactual:   {actual}")
    return actual != (False, True)


run_scenario(run_test, timeout=240, uses_tmpfs=True)
