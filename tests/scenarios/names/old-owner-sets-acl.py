"""After a chown on mount A, the previous owner on mount B still sets the file's ACL, and so reads and writes it.

Usage: SCRIPT LOGMERGE [--control] [--legacy-kernel]
The previous owner keeps an O_PATH descriptor. --control runs the chown on mount B too.
"""

import os
import time

from fixture.acls import ACCESS_ACL, encode_acl
from fixture.files import check_result, libc, read_file, try_call, write_file
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import start_cluster
from fixture.processes import start_child

OLD_UID, NEW_UID = 47001, 47002
CLONE_NEWUSER, PR_SET_DUMPABLE = 0x10000000, 4


def set_acl(path):
    os.setxattr(path, ACCESS_ACL, encode_acl(f"u::6,u:{OLD_UID}:6,g::0,m::6,o::0"))


def chmod_in_user_namespace(path):
    check_result(libc.unshare(CLONE_NEWUSER))
    os.chmod(path, 0o666)


CALLS = {
    "chmod": lambda path: os.chmod(path, 0o666),
    "setxattr(system.posix_acl_access)": set_acl,
    "chmod after unshare(CLONE_NEWUSER)": chmod_in_user_namespace,
    "utimensat(now)": os.utime,
}


def main(binary, directory, is_control):
    mount_a, mount_b = start_cluster(directory)
    chown_mount = mount_b if IS_CONTROL else mount_a
    failures = []
    for index, (name, call) in enumerate(CALLS.items()):
        write_file(f"{mount_b}/{index}", b"", 0o600)
        os.chown(f"{mount_b}/{index}", OLD_UID, OLD_UID)
        (ready_read, ready_write), (start_read, start_write) = os.pipe(), os.pipe()

        def act_as_previous_owner():
            libc.prctl(PR_SET_DUMPABLE, 1, 0, 0, 0)
            descriptor = os.open(f"{mount_b}/{index}", os.O_PATH)
            os.write(ready_write, b"x")
            os.read(start_read, 1)
            return try_call(call, f"/proc/self/fd/{descriptor}"), try_call(read_file, f"{mount_b}/{index}")

        get_result = start_child(act_as_previous_owner, OLD_UID)
        os.read(ready_read, 1)
        os.chown(f"{chown_mount}/{index}", NEW_UID, NEW_UID)
        start_child(lambda: write_file(f"{chown_mount}/{index}", b"private data"), NEW_UID)()
        time.sleep(3)
        os.write(start_write, b"x")
        result, contents = get_result()
        status = os.stat(f"{mount_a}/{index}")
        print(
            f"{name}: {result}; then read: {contents}; mode={status.st_mode & 0o7777:o} uid={status.st_uid}"
        )
        if result == "ok":
            failures.append(name)
    print("expected: every call of the previous owner is refused, 3 s after the chown")
    print(f"actual: succeeded: {failures}")
    return int(bool(failures))


run_scenario(main)
