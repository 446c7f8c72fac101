"""A file from O_TMPFILE loses its inherited ACL, so the owning group gets the permissions of the mask.

Usage: SCRIPT LOGMERGE [--control]
--control creates the file with O_CREAT. The same calls run on the host's file system for the expected results.
"""

import os
import subprocess
import sys

from fixture.acls import ACCESS_ACL, DEFAULT_ACL, decode_acl, encode_acl
from fixture.files import check_result, libc, read_file, try_call, write_file
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import start_cluster
from fixture.processes import start_child

OWNER_UID, NAMED_UID, MEMBER_UID, GROUP_ID = 47001, 47002, 47003, 47100
AT_FDCWD, AT_SYMLINK_FOLLOW, PR_SET_DUMPABLE = -100, 0x400, 4


def create_file(path):
    libc.prctl(PR_SET_DUMPABLE, 1, 0, 0, 0)
    os.umask(0o077)
    if IS_CONTROL:
        return write_file(path, b"private data", 0o666)
    descriptor = os.open(os.path.dirname(path), os.O_TMPFILE | os.O_WRONLY, 0o666)
    os.write(descriptor, b"private data")
    source = f"/proc/self/fd/{descriptor}".encode()
    check_result(libc.linkat(AT_FDCWD, source, AT_FDCWD, path.encode(), AT_SYMLINK_FOLLOW))


def run_calls(writer_root, reader_root):
    os.mkdir(f"{writer_root}/project", 0o755)
    os.chown(f"{writer_root}/project", OWNER_UID, GROUP_ID)
    os.setxattr(f"{writer_root}/project", DEFAULT_ACL, encode_acl(f"u::6,u:{NAMED_UID}:6,g::0,m::6,o::0"))
    start_child(lambda: create_file(f"{writer_root}/project/file"), OWNER_UID, GROUP_ID)()
    path = f"{reader_root}/project/file"
    return {
        "acl": decode_acl(try_call(os.getxattr, path, ACCESS_ACL)),
        "named user reads": start_child(lambda: try_call(read_file, path), NAMED_UID)(),
        "group member reads": start_child(lambda: try_call(read_file, path), MEMBER_UID, GROUP_ID)(),
        "group member writes": start_child(lambda: try_call(write_file, path, b"x"), MEMBER_UID, GROUP_ID)(),
    }


def main(binary, directory, is_control):
    mount_a, mount_b = start_cluster(directory)
    expected, actual = run_calls(directory, directory), run_calls(mount_a, mount_b)
    os.unlink(f"{mount_a}/project/file")
    descriptor = os.open(mount_a, os.O_RDONLY)
    os.fsync(descriptor)
    command = [sys.argv[1], "fsck", "--config", f"{directory}/cluster/cluster.toml"]
    check = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    print(check.stdout)
    expected["fsck status after unlink"], actual["fsck status after unlink"] = 0, check.returncode
    print(f"expected: {expected}\nactual:   {actual}")
    return int(expected != actual)


run_scenario(main)
