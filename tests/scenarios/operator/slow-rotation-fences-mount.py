"""A mount that gets its new credentials three leases late loses an uncommitted write that another mount waits for.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control it gets them at once. With --lock it also has to keep a file lock.
"""

import fcntl
import os
import shutil
import sys
import time

from fixture.files import try_call, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import start_process


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(binary, directory, mount_count=1, settings=["lease=4s", "commit_interval=1h"])

    def copy_credentials():
        shutil.copytree(directory / "credentials", directory / "remote" / "credentials", dirs_exist_ok=True)

    copy_credentials()
    cluster.node_config_paths["mount-1"] = shutil.copy(cluster.config_path, directory / "remote")
    cluster.start_and_mount("mount-1")
    reader_path, writer_path = (cluster.get_mount_point(index) / "file" for index in range(2))
    write_synced_file(writer_path, b"")
    descriptor = os.open(writer_path, os.O_WRONLY)
    if "--lock" in sys.argv:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
    os.write(descriptor, b"result")
    cluster.check_command("credentials", "rotate")
    if not is_control:
        time.sleep(3)
        start_process(reader_path.read_bytes)
        time.sleep(9)
        exit_status, output = cluster.run_admin("credentials", "status")
        if exit_status == 0 or f"client at {cluster.addresses['mount-1']} has not switched" not in output:
            print(f"expected: `credentials status` names the late mount\nactual:   {output}")
            return True
    copy_credentials()
    if "--lock" in sys.argv:
        result = try_call(fcntl.flock, os.open(reader_path, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
        print(f"expected: the other mount does not get the lock\nactual:   {result}")
        return result == "ok"
    result = try_call(os.fsync, descriptor)
    print(f"expected: fsync succeeds\nactual:   {result}")
    return result != "ok" or cluster.count_fences("mount-1") > 0


run_scenario(run_test)
