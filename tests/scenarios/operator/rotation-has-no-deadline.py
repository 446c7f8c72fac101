"""A node that stays connected with the earlier credentials is cut off at the time that `credentials rotate` states.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--restart]
  --control  every node gets its new file
  --restart  the grace period is the default, and all servers and stores restart in it. The late mount must keep working
"""

import re
import shutil
import sys
import time
from datetime import datetime
from pathlib import Path

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import start_process, wait_for_exit, wait_until

GRACE_SECONDS = 10
HAS_RESTART = "--restart" in sys.argv


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=1, store_capacity="1GiB")

    def copy_credentials() -> None:
        shutil.copytree(directory / "credentials", directory / "remote/credentials", dirs_exist_ok=True)

    def can_write(index: int, timeout: int) -> bool:
        path = cluster.get_mount_point(index) / f"file-{index}"
        return wait_for_exit(start_process(write_synced_file, path, b"data"), timeout) == 0

    copy_credentials()
    cluster.node_config_paths["mount-1"] = shutil.copy(cluster.config_path, directory / "remote")
    cluster.start_and_mount("mount-1")
    options = [] if HAS_RESTART else [f"--grace-period={GRACE_SECONDS}s"]
    _, output = cluster.run_admin("credentials", "rotate", *options)
    print(output)
    if is_control:
        copy_credentials()
    if HAS_RESTART:
        for node in [*cluster.servers, *cluster.stores]:
            cluster.stop_nodes(node)
            cluster.start_nodes([node])
        actual = (can_write(0, 60), can_write(1, 60))
        print(f"expected: both mounts can write, (True, True)\nactual:   {actual}")
        return actual != (True, True)

    stated_time = re.search(r"credentials end at (\S+)", output)
    if not stated_time or "store 0 at" not in output:
        print("expected: the output has the end of the grace period, and the nodes")
        return True
    time.sleep(max(0, datetime.fromisoformat(stated_time[1]).timestamp() - time.time()))
    has_ended = wait_until(lambda: cluster.run_admin("credentials", "status")[0] == 0, 20) is not None
    actual = (has_ended, can_write(0, 60), can_write(1, 60 if is_control else 5))
    print(
        f"expected: (has_ended, switched mount writes, late mount writes)={(True, True, is_control)}\nactual:   {actual}"
    )
    return actual != (True, True, is_control)


run_scenario(run_test, timeout=200, uses_tmpfs=True)
