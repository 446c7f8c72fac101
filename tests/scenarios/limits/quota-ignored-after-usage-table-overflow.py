"""Files get over 262,144 distinct uids and gids. The inode limit of an unrelated user then has no effect.

Usage: quota-ignored-after-usage-table-overflow.py LOGMERGE [--control]
  --control  the files get 2,000 distinct ids
"""

import os

from fixture.files import try_call, write_file
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import LocalCluster
from fixture.processes import require, run_command, start_child, start_process, wait_for_exit

FILE_COUNT = 132_000
OWNER_COUNT = 1000 if IS_CONTROL else FILE_COUNT
PROCESS_COUNT = 4
FIRST_OWNER_ID = 100_000
LIMITED_UID = 1500
INODE_LIMIT = 100
ATTEMPT_COUNT = 3000


def create_owned_files(path, first_index):
    path.mkdir()
    for index in range(first_index, FILE_COUNT, PROCESS_COUNT):
        os.mknod(path / str(index))
        owner_id = FIRST_OWNER_ID + index % OWNER_COUNT
        os.chown(path / str(index), owner_id, owner_id)


def create_files_until_error(path):
    for index in range(ATTEMPT_COUNT):
        if (result := try_call(write_file, path / str(index))) != "ok":
            return index, result
    return ATTEMPT_COUNT, "no error"


def main(binary, directory, is_control):
    cluster = LocalCluster(binary, directory, "--store-capacity=1GiB", mount_count=1)
    mount_point = cluster.mounts[0]
    home_directory = mount_point / "home"
    home_directory.mkdir()
    home_directory.chmod(0o777)
    cluster.check_command("quota", "set", "--user", LIMITED_UID, "--inodes", INODE_LIMIT)

    process_ids = [
        start_process(create_owned_files, mount_point / f"archive-{index}", index)
        for index in range(PROCESS_COUNT)
    ]
    require(all(wait_for_exit(process_id, 180) == 0 for process_id in process_ids), "create files failed")
    run_command("sync", "-f", mount_point)

    created_count, result = start_child(lambda: create_files_until_error(home_directory), uid=LIMITED_UID)()
    print(f"expected: uid {LIMITED_UID} creates {INODE_LIMIT} files, and then gets EDQUOT")
    print(f"actual:   it created {created_count} files, and then got: {result}")

    # This uid gets its first file, and then its limit, after the overflow.
    late_uid, late_directory = LIMITED_UID + 1, mount_point / "late"
    late_directory.mkdir()
    os.chown(late_directory, late_uid, 0)
    run_command("sync", "-f", mount_point)
    cluster.check_command("quota", "set", "--user", late_uid, "--inodes", INODE_LIMIT)
    late_count, result = start_child(lambda: create_files_until_error(late_directory), uid=late_uid)()
    print(
        f"expected: uid {late_uid} creates {INODE_LIMIT - 1} files\nactual:   {late_count} files, and then: {result}"
    )
    cluster.check_command("fsck")
    return (created_count, late_count) != (INODE_LIMIT, INODE_LIMIT - 1)


run_scenario(main)
