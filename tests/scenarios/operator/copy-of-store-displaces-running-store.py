"""A copy of a store's disk, started elsewhere with the original servers in its file, does not take the running store's index.

Once the running store has stopped, the copy takes the index. --control starts the copy only then.
"""

import time
from pathlib import Path

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.operator_fixtures import copy_all_disks
from fixture.processes import require, wait_until


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    original = start_servers_and_stores(binary, directory, mount_count=0)
    write_synced_file(original.start_mount(0) / "file", bytes(1 << 20))
    original.stop_nodes("mount-0")
    original.wait_for_health()
    restored = copy_all_disks(original)
    restored.replace_config(original.config_path.read_text().replace("127.0.2.", "127.1.2."))

    def has_moved() -> bool:
        return any(store["address"].startswith("127.1.") for store in original.get_status().get("stores", []))

    if not is_control:
        restored.start_nodes(["store-0"])
        require(
            wait_until(lambda: "register" in restored.read_log("store-0"), 60),
            "the copy sent no registration",
        )
        time.sleep(1)
    is_displaced = has_moved()
    print(f"expected: the running store keeps its index\nactual: {is_displaced=}")
    original.stop_nodes("store-0")
    restored.start_nodes(["store-0"])
    require(wait_until(has_moved, 60), "the store did not move after the other process had stopped")
    return is_displaced


run_scenario(run_test, uses_tmpfs=True)
