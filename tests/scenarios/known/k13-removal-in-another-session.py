"""After a fence has discarded `cp a b`, `rm a` succeeds in another login session, and neither file exists.

With --control `rm` runs in the same session.
"""

import os
import subprocess

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(binary, directory, mount_count=2, settings=["lease=4s", "commit_interval=1h"])
    local, remote = cluster.mount_points
    write_synced_file(local / "a", b"the only copy")
    subprocess.check_call(["cp", local / "a", local / "b"])
    cluster.block_traffic(["mount-0"], cluster.servers + cluster.stores)
    os.listdir(remote)  # Returns when mount 0 is fenced.
    cluster.unblock_traffic()
    subprocess.run(["rm", local / "a"], start_new_session=not is_control, check=False)
    names = os.listdir(remote)
    print(f"expected: one of the files exists; actual: {names=}")
    return not names


run_scenario(run_test)
