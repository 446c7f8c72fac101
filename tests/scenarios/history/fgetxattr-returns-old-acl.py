"""fgetxattr of an access ACL on mount 1 must return the ACL that mount 0 has set.

Usage: fgetxattr-returns-old-acl.py LOGMERGE [--control]
With --control, mount 1 calls fstat before each fgetxattr.
"""

import os
import struct
import time

from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import LocalCluster

ACL_NAME = "system.posix_acl_access"


def encode_acl(user_id):
    entries = [(1, 6, -1), (2, 4, user_id), (4, 4, -1), (16, 4, -1), (32, 0, -1)]
    return struct.pack("I", 2) + b"".join(struct.pack("HHi", *entry) for entry in entries)


def get_named_user(descriptor):
    if IS_CONTROL:
        os.fstat(descriptor)
    return struct.unpack("i", os.getxattr(descriptor, ACL_NAME)[16:20])[0]


def test_acl_read(binary, directory, is_control):
    cluster = LocalCluster(binary, directory)
    mount_points = cluster.mounts
    results = {}
    for kind in ("file", "directory"):
        for age in (0, 3):
            name = f"{kind}-age-{age}s"
            path = mount_points[0] / name
            path.touch() if kind == "file" else path.mkdir()
            os.setxattr(path, ACL_NAME, encode_acl(1000))
            time.sleep(age)
            descriptor = os.open(mount_points[1] / name, os.O_RDONLY)
            assert get_named_user(descriptor) == 1000
            os.setxattr(path, ACL_NAME, encode_acl(2000))
            first_user = get_named_user(descriptor)
            os.setxattr(path, ACL_NAME, encode_acl(3000))
            os.fsync(os.open(path, os.O_RDONLY))
            second_user = get_named_user(descriptor)
            time.sleep(12)
            results[name] = [first_user, second_user, get_named_user(descriptor)]
    print(
        "expected: the named user is [2000, 3000, 3000] after the first change, the second change, and 12 s later"
    )
    print(f"actual: {results}")
    return any(users != [2000, 3000, 3000] for users in results.values())


run_scenario(test_acl_read)
