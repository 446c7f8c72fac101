"""In an overlayfs with its upper directory on logmerge, a linked O_TMPFILE file is unusable while it is open.

Usage: SCRIPT LOGMERGE [--control]
--control creates the file with a name. The same calls run on the host's file system for the expected results.
"""

import os
import time

from fixture.files import check_result, libc, read_file, try_call
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import start_cluster

AT_FDCWD, AT_SYMLINK_FOLLOW = -100, 0x400


def run_calls(root):
    for name in ("lower", "upper", "work", "merged"):
        os.mkdir(f"{root}/{name}", 0o755)
    options = f"lowerdir={root}/lower,upperdir={root}/upper,workdir={root}/work"
    check_result(libc.mount(b"overlay", f"{root}/merged".encode(), b"overlay", 0, options.encode()))
    os.chdir(f"{root}/merged")

    if IS_CONTROL:
        descriptor = os.open("second", os.O_CREAT | os.O_WRONLY, 0o644)
    else:
        descriptor = os.open(".", os.O_TMPFILE | os.O_WRONLY, 0o644)
    os.write(descriptor, b"data")
    source = f"/proc/self/fd/{descriptor}".encode()
    check_result(libc.linkat(AT_FDCWD, source, AT_FDCWD, b"tmpfile", AT_SYMLINK_FOLLOW))

    time.sleep(3)
    results = {
        "read": [try_call(read_file, "tmpfile") for _ in range(3)],
        "unlink": try_call(os.unlink, "tmpfile"),
    }
    os.chdir("/")
    os.close(descriptor)
    check_result(libc.umount2(f"{root}/merged".encode(), 0))
    return results


def main(binary, directory, is_control):
    (mount,) = start_cluster(directory, 1)
    expected, actual = run_calls(directory), run_calls(mount)
    print(f"expected: {expected}\nactual:   {actual}")
    return int(expected != actual)


run_scenario(main)
