"""logmerge umount cannot remove a --subdirectory mount whose directory was removed during a fence.

Usage: umount-fails-for-removed-subdirectory.py BINARY [--control]. With --control there is no fence.
"""

import os
import time

from fixture.isolation import IS_CONTROL, run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.processes import run_shell


def main(binary, directory, is_control):
    cluster = start_servers_and_stores(binary, directory)
    job_directory = cluster.start_mount(0) / "job"
    job_directory.mkdir()
    mount_point = cluster.start_mount(1, "--subdirectory", "job")
    os.listdir(mount_point)
    if IS_CONTROL:
        job_directory.rmdir()
    else:
        cluster.pause_mount(1, job_directory.rmdir)
    time.sleep(2)
    print("logmerge umount:", run_shell(f"{cluster.binary} umount {mount_point}"))
    return int(cluster.is_mounted("mount-1"))


run_scenario(main)
