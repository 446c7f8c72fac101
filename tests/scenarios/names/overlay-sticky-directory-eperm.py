"""In an overlayfs with its upper directory on logmerge, a user cannot recreate a removed name in a sticky directory.

Usage: SCRIPT LOGMERGE [--control]
--control leaves out the sticky bit. The same calls run on the host's file system for the expected results.
"""

import os

from fixture.files import check_result, libc, try_call, write_file
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import start_cluster
from fixture.processes import start_child

USER_ID = 47001


def run_calls(root):
    for name in ("lower", "upper", "work", "merged", "lower/tmp"):
        os.mkdir(f"{root}/{name}", 0o755)
    os.chmod(f"{root}/lower/tmp", 0o777 if IS_CONTROL else 0o1777)
    for name in ("file", "directory"):
        write_file(f"{root}/lower/tmp/{name}")
        os.chown(f"{root}/lower/tmp/{name}", USER_ID, USER_ID)
    options = f"lowerdir={root}/lower,upperdir={root}/upper,workdir={root}/work"
    check_result(libc.mount(b"overlay", f"{root}/merged".encode(), b"overlay", 0, options.encode()))

    def recreate_names():
        os.chdir(f"{root}/merged/tmp")
        os.unlink("file")
        os.unlink("directory")
        return {"open(O_CREAT)": try_call(write_file, "file"), "mkdir": try_call(os.mkdir, "directory")}

    results = start_child(recreate_names, USER_ID)()
    check_result(libc.umount2(f"{root}/merged".encode(), 0))
    return results


def main(binary, directory, is_control):
    (mount,) = start_cluster(directory, 1)
    expected, actual = run_calls(directory), run_calls(mount)
    print(f"expected: {expected}\nactual:   {actual}")
    return int(expected != actual)


run_scenario(main)
