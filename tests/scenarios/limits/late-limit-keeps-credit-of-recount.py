"""After the usage table has overflowed, a busy user gets a limit below its usage. When `quota set` has returned, it must not grow.

--control leaves the overflow out.
"""

import itertools
import os
import signal
import time

from fixture.files import try_call, write_file
from fixture.isolation import run_scenario
from fixture.local_cluster import LocalCluster
from fixture.processes import (
    log_message,
    require,
    run_command,
    start_child,
    start_process,
    switch_user,
    wait_for_exit,
)

FILE_COUNT, PROCESS_COUNT, FIRST_OWNER_ID = 132_000, 3, 100_000
INODE_LIMIT, ATTEMPT_COUNT = 400, 200


def create_owned_files(path, first_index, file_count):
    path.mkdir()
    os.chdir(path)
    for index in range(first_index, file_count, PROCESS_COUNT):
        os.mknod(str(index))
        os.chown(str(index), FIRST_OWNER_ID + index, FIRST_OWNER_ID + index)


def create_files(path, prefix, count):
    """Returns the number of successes."""
    return [try_call(write_file, path / f"{prefix}{index}") for index in range(count)].count("ok")


def create_files_slowly(path, uid):
    switch_user(uid)
    for index in itertools.count():
        try_call(write_file, path / f"busy{index}")
        time.sleep(0.02)


def count_excess_files(cluster, uid):
    home = cluster.mounts[0] / f"home-{uid}"
    home.mkdir()
    os.chown(home, uid, uid)
    start_child(lambda: create_files(home, "old", INODE_LIMIT + 100), uid)()
    run_command("sync", "-f", home)
    writer_id = start_process(create_files_slowly, home, uid)
    time.sleep(0.2)
    cluster.check_command("quota", "set", "--user", uid, "--inodes", INODE_LIMIT)
    os.kill(writer_id, signal.SIGKILL)
    excess_count = start_child(lambda: create_files(home, "new", ATTEMPT_COUNT), uid)()
    log_message(f"uid={uid} expected: 0 creations after `quota set`; actual: {excess_count}")
    return excess_count


def test(binary, directory, is_control):
    cluster = LocalCluster(binary, directory, "--store-capacity=1GiB", mount_count=1)
    file_count = 3000 if is_control else FILE_COUNT
    process_ids = [
        start_process(create_owned_files, cluster.mounts[0] / f"archive-{index}", index, file_count)
        for index in range(PROCESS_COUNT)
    ]
    require(all(wait_for_exit(process_id, 180) == 0 for process_id in process_ids), "create files failed")
    run_command("sync", "-f", cluster.mounts[0])
    return sum(count_excess_files(cluster, uid) for uid in range(1500, 1505)) > 0


run_scenario(test, timeout=240, uses_tmpfs=True)
