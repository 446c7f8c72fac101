"""A running mount must work after the root's leaf is discarded. Usage: SCRIPT LOGMERGE_BINARY [--control]

With --control another mount starts after the discard.
"""

import re
import time
from pathlib import Path

from fixture.fences import resume_mount
from fixture.files import try_call, write_synced_file
from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.processes import wait_until
from fixture.store_files import corrupt_first_new_leaf


def main(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_servers_and_stores(binary, directory, settings=["lease=2s"])
    nodes = cluster.servers + cluster.stores
    path = cluster.start_mount(0) / "file"
    write_synced_file(path, b"contents")
    cluster.check_command("merge", "wait")
    cluster.wait_for_health()
    cluster.stop_nodes(*nodes)
    for node in cluster.stores:
        corrupt_first_new_leaf(cluster.get_path(node), set())
    cluster.start_nodes(nodes)
    time.sleep(2)
    code = re.search(r"--confirm (\w+)", cluster.run_admin("discard-lost-metadata")[1])[1]
    print(cluster.check_command("discard-lost-metadata", "--confirm", code))
    if is_control:
        cluster.start_mount(1)

    def resume_and_write() -> None:
        # The discard has taken back root's file, so the mount refuses that uid.
        resume_mount(path.parent)
        write_synced_file(path, b"restored")

    wait_until(lambda: try_call(resume_and_write) == "ok", 10)
    result = try_call(write_synced_file, path, b"restored")
    print(f"expected: ok\nactual: {result}")
    return result != "ok"


run_scenario(main, uses_tmpfs=True)
