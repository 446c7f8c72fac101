"""A running shard server must survive `credentials rotate`. Usage: SCRIPT LOGMERGE_BINARY [--control]

Its machine gets the new files COPY_DELAY_SECONDS after the others, which is less than the lease of 10 s.
With --control it gets them at once.
"""

import shutil
import time

from fixture.isolation import IS_CONTROL, run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import wait_until

COPY_DELAY_SECONDS = 4


def main(binary, directory, is_control):
    cluster = NetworkCluster(binary, directory, store_capacity="1GiB", is_started=False)
    machine_directory = directory / "shard-machine"
    shutil.copytree(directory / "credentials", machine_directory / "credentials")
    cluster.node_config_paths["shard-0"] = shutil.copy(cluster.config_path, machine_directory)
    cluster.start_and_mount(*cluster.servers, *cluster.stores, "shard-0")
    if not wait_until(lambda: cluster.get_status().get("shard_servers"), 30):
        raise RuntimeError("the shard server did not register (timeout=30 s)")
    cluster.wait_for_health()
    cluster.check_command("credentials", "rotate")
    time.sleep(0 if IS_CONTROL else COPY_DELAY_SECONDS)
    shutil.copy(directory / "credentials" / "server.pem", machine_directory / "credentials")
    time.sleep(10)
    exit_code = cluster.processes["shard-0"].poll()
    print("expected: the shard server is running")
    print(
        "actual: running"
        if exit_code is None
        else f"actual: exit_code={exit_code}, {cluster.read_log('shard-0').splitlines()[-1]}"
    )
    return int(exit_code is not None)


run_scenario(main)
