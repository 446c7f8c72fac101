"""open(O_CREAT) of a name that another mount has just created checks the mode and ignores the ACL.

Usage: SCRIPT LOGMERGE [--control] [--legacy-kernel]
A writer on mount A keeps creating and removing a file, which inherits a default ACL. A user on mount B
keeps opening that name with O_CREAT. --control runs both on mount A.
"""

import collections
import os
import time

from fixture.acls import DEFAULT_ACL, encode_acl
from fixture.files import try_call, write_file
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import start_cluster
from fixture.processes import start_child

WRITER_UID, OPENER_UID, GROUP_ID = 47001, 47002, 47100
SECONDS_PER_CASE = 15
# Name: (default ACL, the opener's groups, whether the ACL lets the opener read and write).
CASES = {
    "named user is denied": (f"u::6,u:{OPENER_UID}:0,g::6,m::6,o::6", [], False),
    "owning group is denied": ("u::6,u:47003:6,g::0,m::6,o::0", [GROUP_ID], False),
    "named user is allowed": (f"u::6,u:{OPENER_UID}:6,g::0,m::6,o::0", [], True),
}


def main(binary, directory, is_control):
    mount_a, mount_b = start_cluster(directory)
    opener_mount = mount_a if IS_CONTROL else mount_b
    forbidden_count = refused_count = 0
    for index, (name, (acl, groups, is_allowed)) in enumerate(CASES.items()):
        os.mkdir(f"{mount_a}/{index}")
        os.chmod(f"{mount_a}/{index}", 0o777)
        os.setxattr(f"{mount_a}/{index}", DEFAULT_ACL, encode_acl(acl))
        end_time = time.monotonic() + SECONDS_PER_CASE

        def write_files():
            path = f"{mount_a}/{index}/file"
            while time.monotonic() < end_time:
                write_file(path + ".new", b"private data", 0o666)
                os.rename(path + ".new", path)
                time.sleep(0.001)
                try_call(os.unlink, path)

        def open_files():
            counts = collections.Counter()
            while time.monotonic() < end_time:
                descriptor = try_call(os.open, f"{opener_mount}/{index}/file", os.O_CREAT | os.O_RDWR, 0o666)
                if isinstance(descriptor, str):
                    counts[descriptor] += 1
                    continue
                is_foreign = (
                    os.fstat(descriptor).st_uid == WRITER_UID and os.read(descriptor, 64) == b"private data"
                )
                counts["read the writer's file" if is_foreign else "opened its own file"] += 1
                os.close(descriptor)
            return counts

        wait_for_writer = start_child(write_files, WRITER_UID, GROUP_ID)
        counts = start_child(open_files, OPENER_UID, groups=groups)()
        wait_for_writer()
        print(f"{name} ({acl}): {dict(counts)}")
        forbidden_count += 0 if is_allowed else counts["read the writer's file"]
        refused_count += counts["EACCES"] if is_allowed else 0
    print("expected: 0 opens that the ACL forbids, and 0 EACCES for an open that it allows")
    print(f"actual: {forbidden_count} forbidden opens, {refused_count} false EACCES")
    return int(forbidden_count + refused_count > 0)


run_scenario(main)
