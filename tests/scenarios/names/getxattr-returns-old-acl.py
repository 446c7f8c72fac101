"""fgetxattr on mount B returns an ACL that mount A replaced seconds earlier.

Usage: SCRIPT LOGMERGE [--control] [--legacy-kernel]
--control changes the ACL on mount B too.
"""

import os
import time

from fixture.acls import ACCESS_ACL, DEFAULT_ACL, decode_acl, encode_acl
from fixture.files import write_file
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import start_cluster

OLD_ACL, NEW_ACL = "u::7,u:47001:7,g::0,m::7,o::0", "u::7,u:47002:4,g::0,m::4,o::0"
DELAY_SECONDS = 15


def main(binary, directory, is_control):
    reader_mount, writer_mount = start_cluster(directory)
    if IS_CONTROL:
        writer_mount = reader_mount
    # Name: (flags, xattr).
    cases = {
        "read-only": (os.O_RDONLY, ACCESS_ACL),
        "write-only": (os.O_WRONLY, ACCESS_ACL),
        "read-write": (os.O_RDWR, ACCESS_ACL),
        "directory-access": (os.O_DIRECTORY, ACCESS_ACL),
        "directory-default": (os.O_DIRECTORY, DEFAULT_ACL),
    }
    descriptors = {}
    for name, (flags, xattr_name) in cases.items():
        (os.mkdir if flags == os.O_DIRECTORY else write_file)(f"{writer_mount}/{name}")
        descriptors[name] = os.open(f"{reader_mount}/{name}", flags)
        os.setxattr(f"{writer_mount}/{name}", xattr_name, encode_acl(OLD_ACL))
        os.fstat(descriptors[name])
        assert decode_acl(os.getxattr(descriptors[name], xattr_name)) == OLD_ACL
    time.sleep(2)

    for name, (_, xattr_name) in cases.items():
        os.setxattr(f"{writer_mount}/{name}", xattr_name, encode_acl(NEW_ACL))
    os.fsync(os.open(writer_mount, os.O_RDONLY))
    time.sleep(DELAY_SECONDS)

    results = {name: decode_acl(os.getxattr(descriptors[name], case[1])) for name, case in cases.items()}
    for name, acl in results.items():
        print(f"{name}: {acl}")
    outdated = [name for name, acl in results.items() if acl != NEW_ACL]
    print(f"expected: {NEW_ACL} from each descriptor, {DELAY_SECONDS} s after the change was committed")
    print(f"actual: the old ACL from {outdated}")
    return int(bool(outdated))


run_scenario(main)
