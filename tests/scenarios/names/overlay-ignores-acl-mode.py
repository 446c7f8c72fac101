"""In an overlayfs with its upper directory on logmerge, permission checks ignore the mode that an ACL has set.

Usage: SCRIPT LOGMERGE [--control]
--control sets the same modes with chmod. The same calls run on the host's file system for the expected results.
"""

import os
import subprocess
import time

from fixture.acls import ACCESS_ACL, encode_acl
from fixture.files import check_result, libc, read_file, try_call, write_file
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import start_cluster
from fixture.processes import start_child

USER_ID = 47001


def run_calls(root):
    for name in ("lower", "upper", "work", "merged"):
        os.mkdir(f"{root}/{name}", 0o755)
    options = f"lowerdir={root}/lower,upperdir={root}/upper,workdir={root}/work"
    check_result(libc.mount(b"overlay", f"{root}/merged".encode(), b"overlay", 0, options.encode()))
    os.chdir(f"{root}/merged")

    write_file("private", b"private data")
    write_file("public", b"public data", 0o600)
    for name, mode, acl in (("private", 0o600, "u::6,g::0,o::0"), ("public", 0o644, "u::6,g::4,o::4")):
        if IS_CONTROL:
            os.chmod(name, mode)
        else:
            os.setxattr(name, ACCESS_ACL, encode_acl(acl))
    write_file("original", b"public data")
    subprocess.run(["cp", *([] if IS_CONTROL else ["-p"]), "original", "copy"], check=True)
    time.sleep(3)

    names = ("private", "public", "copy")
    modes = [f"{os.stat(name).st_mode & 0o777:o}" for name in names]
    results = start_child(lambda: [try_call(read_file, name) for name in names], USER_ID)()
    os.chdir("/")
    check_result(libc.umount2(f"{root}/merged".encode(), 2))
    return dict(zip(names, zip(modes, results)))


def main(binary, directory, is_control):
    os.umask(0o022)
    (mount,) = start_cluster(directory, 1)
    expected, actual = run_calls(directory), run_calls(mount)
    print(f"expected: {expected}\nactual:   {actual}")
    return int(expected != actual)


run_scenario(main)
