"""After another node's chmod, open passes the check of the old mode.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--all-checks] [--fchdir]
Reads of the ACL make the kernel discard attributes.
--control leaves out those reads. --all-checks also counts false denials, and the results of access(2).
--fchdir first checks the mode through a descriptor.
"""

import os
import signal
import sys
from collections import Counter

from fixture.files import get_result, write_file
from fixture.isolation import run_scenario
from fixture.local_cluster import LocalCluster
from fixture.processes import start_child, start_process

ROUND_COUNT = 100
UID = 47001


def read_acl_repeatedly(path):
    while True:
        get_result(os.getxattr, path, "system.posix_acl_access")


def open_and_close(path):
    os.close(os.open(path, os.O_RDONLY))


def count_wrong_results(local, remote, is_control):
    os.mkdir(local)
    write_file(local / "file")
    reader_ids = [
        start_process(read_acl_repeatedly, os.open(local, os.O_RDONLY)) for _ in range(0 if is_control else 4)
    ]
    counts, descriptor = Counter(), os.open(local, os.O_RDONLY)
    for mode in [0, 0o700] * ROUND_COUNT:
        os.chmod(remote, mode)
        if "--fchdir" in sys.argv:
            counts["fchdir"] += (get_result(os.fchdir, descriptor) == "success") != bool(mode)
            os.chdir("/")
        if "--all-checks" in sys.argv:
            counts["access"] += os.access(local, os.R_OK) != bool(mode)
        for path in (local, local / "file"):
            is_open = get_result(open_and_close, path) == "success"
            counts[f"permitted {path.name}"] += is_open and not mode
            if "--all-checks" in sys.argv:
                counts[f"denied {path.name}"] += bool(mode) and not is_open
    for reader_id in reader_ids:
        os.kill(reader_id, signal.SIGKILL)
    return counts


def run_test(binary, directory, is_control):
    local, remote = LocalCluster(binary, directory, "--workers=1", "--store-capacity=1GiB").mounts
    os.chown(remote, UID, UID)
    os.chmod(remote, 0o700)
    counts = start_child(
        lambda: count_wrong_results(local / "directory", remote / "directory", is_control), UID
    )()
    print(f"expected: no wrong result in {ROUND_COUNT} rounds\nactual:   {dict(counts)}")
    return any(counts.values())


run_scenario(run_test, timeout=120)
