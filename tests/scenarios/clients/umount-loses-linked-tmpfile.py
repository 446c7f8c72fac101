"""A file that is written with O_TMPFILE and linkat is lost by `umount` or SIGTERM during a store outage, and both report success.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--sigterm]
The stores are stopped for 3 leases and 7 s. With --control the file is written under a temporary name and renamed.
The bug depends on which thread of the mount runs each request, so 8 mounts each publish one file.
They have --runtime-threads=1, which raises the rate.
"""

import collections
import os
import signal
import subprocess
import sys
import time

from fixture.cluster import is_mount_point
from fixture.files import check_result, libc, read_file, try_call, write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import require, wait_until

LEASE_SECONDS = 3
MOUNT_COUNT, CONTENTS = 8, b"result" * 20000
OUTAGE_SECONDS, AT_FDCWD, AT_SYMLINK_FOLLOW = 3 * LEASE_SECONDS + 7, -100, 0x400


def publish_file(path, uses_tmpfile):
    if uses_tmpfile:
        descriptor = os.open(path.parent, os.O_TMPFILE | os.O_WRONLY, 0o644)
        os.write(descriptor, CONTENTS)
        source = b"/proc/self/fd/%d" % descriptor
        check_result(libc.linkat(AT_FDCWD, source, AT_FDCWD, bytes(path), AT_SYMLINK_FOLLOW))
    else:
        descriptor = os.open(f"{path}.tmp", os.O_CREAT | os.O_WRONLY, 0o644)
        os.write(descriptor, CONTENTS)
        os.rename(f"{path}.tmp", path)
    os.close(descriptor)


def run_test(binary, directory, is_control):
    cluster = start_small_cluster(binary, directory, 1, settings=[f"lease={LEASE_SECONDS}s"])
    mount_points, mounts = [directory / f"writer-{index}" for index in range(MOUNT_COUNT)], []
    for mount_point in mount_points:
        mount_point.mkdir()
        command = [binary, "mount", "--config", cluster.config_path, mount_point, "--runtime-threads=1"]
        with open(f"{mount_point}.log", "w") as log_file:
            mounts.append(subprocess.Popen(command, stderr=log_file))
    require(wait_until(lambda: all(map(is_mount_point, mount_points)), 60), "a mount did not appear")
    job_directories = [mount_point / mount_point.name for mount_point in mount_points]
    for job_directory in job_directories:
        (cluster.mounts[0] / job_directory.name).mkdir()
    write_synced_file(cluster.mounts[0] / "synced", b"")
    for job_directory in job_directories:
        publish_file(job_directory / "output", not is_control)

    stores = [node for node in cluster.list_nodes() if node.startswith("store")]
    for store in stores:
        cluster.signal_node(store, signal.SIGSTOP)
    if "--sigterm" in sys.argv:
        requests = mounts
        for mount in mounts:
            mount.terminate()
    else:
        requests = [subprocess.Popen(["umount", mount_point]) for mount_point in mount_points]
    time.sleep(OUTAGE_SECONDS)
    has_returned = [request.poll() is not None for request in requests]
    for store in stores:
        cluster.signal_node(store, signal.SIGCONT)
    results = []
    for index, mount_point in enumerate(mount_points):
        exit_statuses = requests[index].wait(90), mounts[index].wait(90)
        contents = try_call(read_file, cluster.mounts[0] / mount_point.name / "output")
        results.append((has_returned[index], *exit_statuses, contents == CONTENTS))
    print(
        "(returned during the outage, its exit status, the mount's exit status, contents are correct): mount count"
    )
    print(
        f"expected: { ({(False, 0, 0, True): MOUNT_COUNT}) }\nactual:   {dict(collections.Counter(results))}"
    )
    return not all(is_intact for *_, is_intact in results)


run_scenario(run_test, timeout=200, uses_tmpfs=True)
