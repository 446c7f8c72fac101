"""A user without any permission on a file removes its capabilities or setgid bit with chown(path, -1, -1).

Usage: SCRIPT LOGMERGE_BINARY [--control]
--control calls chown(path, 1002, -1). The same calls run on the host's file system for the expected result.
"""

import os
import struct
from pathlib import Path

from fixture.files import try_call, write_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_cluster
from fixture.processes import start_child


def run_cases(root: Path, uid: int) -> list:
    results = []
    for mode in (0o4700, 0o2700):
        write_file(path := root / oct(mode))
        os.chmod(path, mode)
        os.setxattr(path, "security.capability", struct.pack("<5I", 0x02000001, 1 << 13, 0, 0, 0))
        result = start_child(lambda: try_call(os.chown, path, uid, -1), uid=1002)()
        results.append((result, oct(path.stat().st_mode & 0o7777), os.listxattr(path)))
    return results


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    (local,) = map(Path, start_cluster(directory, 1))
    expected, actual = (run_cases(root, 1002 if is_control else -1) for root in (directory, local))
    print(f"expected: {expected}\nactual:   {actual}")
    return actual != expected


run_scenario(run_test, timeout=50)
