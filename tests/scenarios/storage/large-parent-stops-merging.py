"""With 64 KiB main tree nodes, deletes on a full file system stop merging permanently, so that no space returns.

Usage: large-parent-stops-merging.py LOGMERGE_BINARY [--control]
With --control, main_parent_size and main_leaf_size have their defaults.
"""

import errno
import os

from fixture.isolation import run_scenario
from fixture.local_cluster import LocalCluster
from fixture.processes import log_message, run_in_child

FILE_BYTES = 3000
TIMEOUT_SECONDS = 60


def run_test(binary, directory, is_control):
    settings = [] if is_control else ["--set", "main_parent_size=64KiB", "--set", "main_leaf_size=64KiB"]
    cluster = LocalCluster(binary, directory, "--store-capacity", "128MiB", *settings)
    mount_point = cluster.get_mount_point(0)
    file_count = 0
    try:
        while True:
            with open(f"{mount_point}/{file_count}", "wb", buffering=0) as file:
                file.write(os.urandom(FILE_BYTES))
            file_count += 1
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise
    if cluster.run_admin("merge", "wait")[0] != 0:
        return 2
    log_message(f"ENOSPC at file_count={file_count}: {cluster.format_space()}")

    def remove_every_fourth_file():
        for index in range(0, file_count, 4):
            os.unlink(f"{mount_point}/{index}")
        os.fsync(os.open(mount_point, os.O_RDONLY))

    def remove_other_files():
        for index in range(file_count):
            if index % 4:
                os.unlink(f"{mount_point}/{index}")
        os.fsync(os.open(mount_point, os.O_RDONLY))

    first_status = run_in_child(remove_every_fourth_file, 30)
    merge_status = cluster.run_admin("merge", "wait", timeout=20)[0]
    log_message(f"first_removal_finished={first_status == 0} merge_finished={merge_status == 0}")
    remove_status = run_in_child(remove_other_files, TIMEOUT_SECONDS)
    merge_status = cluster.run_admin("merge", "wait", timeout=TIMEOUT_SECONDS)[0]
    status = cluster.get_status()
    print("expected: after every file is removed, `merge wait` returns and the space is free")
    print(
        f"actual:   removal_finished={remove_status == 0}, merge_finished={merge_status == 0} "
        f"(timeout={TIMEOUT_SECONDS} s each), space={status['space']}, round={status['merge']['progress']['round']}, "
        f"write_error={status['stores'][0]['write_error']}"
    )
    return int(merge_status != 0)


run_scenario(run_test)
