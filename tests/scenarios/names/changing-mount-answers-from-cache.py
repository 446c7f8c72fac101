"""While a call runs on mount A, mount B shows its effect, and a later call on mount A does not.

Usage: SCRIPT LOGMERGE [--control] [--legacy-kernel] [--busy] [CASE...]
Each object changes once. An observer polls B until it shows the change, and then asks A once.
--control observes both times through A. --busy runs the changing process at niceness 19 on a core with a busy loop.
"""

import mmap
import os
import sys
import time

from fixture.acls import ACCESS_ACL, encode_acl
from fixture.files import read_file, rename_with_flags, try_call, write_file
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import start_cluster
from fixture.processes import start_child

ROUND_COUNT = 300
SECONDS_PER_CASE = 8


def is_absent(path):
    return not os.path.lexists(path)


def create_file(path):
    write_file(path + "/x", b"old")


def create_directory(path):
    os.mkdir(path + "/x")


def create_two_files(path):
    write_file(path + "/x", b"old")
    write_file(path + "/y", b"newer")


def create_two_links(path):
    write_file(path + "/x", b"old")
    os.link(path + "/x", path + "/y")


def create_two_symlinks(path):
    os.symlink("old", path + "/x")
    os.symlink("new", path + "/y")


def create_two_directories(path):
    os.mkdir(path + "/x", 0o755)
    os.mkdir(path + "/y", 0o700)


def get_status(path):
    return os.lstat(path + "/x")


def is_removed(path):
    return is_absent(path + "/x")


def is_replaced(path):
    return get_status(path).st_size == 5


# Name: (set-up, change, whether the change is visible). Each takes the directory of one round.
CASES = {
    "rename directory": (create_directory, lambda p: os.rename(p + "/x", p + "/y"), is_removed),
    "rename file": (create_file, lambda p: os.rename(p + "/x", p + "/y"), is_removed),
    "unlink": (create_file, lambda p: os.unlink(p + "/x"), is_removed),
    "unlink one of two links": (create_two_links, lambda p: os.unlink(p + "/x"), is_removed),
    "rmdir": (create_directory, lambda p: os.rmdir(p + "/x"), is_removed),
    "replace file, stat": (create_two_files, lambda p: os.rename(p + "/y", p + "/x"), is_replaced),
    "replace file, read": (
        create_two_files,
        lambda p: os.rename(p + "/y", p + "/x"),
        lambda p: read_file(p + "/x") == b"newer",
    ),
    "replace symlink": (
        create_two_symlinks,
        lambda p: os.rename(p + "/y", p + "/x"),
        lambda p: os.readlink(p + "/x") == "new",
    ),
    "replace directory": (
        create_two_directories,
        lambda p: os.rename(p + "/y", p + "/x"),
        lambda p: not get_status(p).st_mode & 7,
    ),
    "exchange files": (create_two_files, lambda p: rename_with_flags(p + "/y", p + "/x", 2), is_replaced),
    "exchange directories": (
        create_two_directories,
        lambda p: rename_with_flags(p + "/y", p + "/x", 2),
        lambda p: not get_status(p).st_mode & 7,
    ),
    "create, parent mtime": (lambda p: os.utime(p, (1, 1)), create_file, lambda p: os.stat(p).st_mtime != 1),
    "mkdir, parent mtime": (
        lambda p: os.utime(p, (1, 1)),
        create_directory,
        lambda p: os.stat(p).st_mtime != 1,
    ),
    "link, link count": (
        create_file,
        lambda p: os.link(p + "/x", p + "/y"),
        lambda p: get_status(p).st_nlink == 2,
    ),
    "unlink, link count": (
        create_two_links,
        lambda p: os.unlink(p + "/y"),
        lambda p: get_status(p).st_nlink == 1,
    ),
    "chmod": (create_file, lambda p: os.chmod(p + "/x", 0o600), lambda p: not get_status(p).st_mode & 7),
    "chown": (create_file, lambda p: os.chown(p + "/x", 7001, -1), lambda p: get_status(p).st_uid == 7001),
    "utimensat": (create_file, lambda p: os.utime(p + "/x", (1, 1)), lambda p: get_status(p).st_mtime == 1),
    "truncate": (create_file, lambda p: os.truncate(p + "/x", 5), is_replaced),
    "set ACL": (
        create_file,
        lambda p: os.setxattr(p + "/x", ACCESS_ACL, encode_acl("u::6,u:7001:4,g::4,m::4,o::4")),
        lambda p: try_call(os.getxattr, p + "/x", ACCESS_ACL) != "ENODATA",
    ),
}
CASES = {name: case for name, case in CASES.items() if (name in sys.argv)} or CASES


def run_case(index, change, is_visible, changing_mount, first_mount):
    state = memoryview(mmap.mmap(-1, 16)).cast("q")
    state[0] = state[1] = -1
    core = max(os.sched_getaffinity(0))

    def run_busy_loop():
        os.sched_setaffinity(0, {core})
        while state[0] < ROUND_COUNT:
            pass

    def change_objects():
        if "--busy" in sys.argv:
            os.sched_setaffinity(0, {core})
            os.nice(19)
        for number in range(ROUND_COUNT):
            while state[0] < number:
                time.sleep(0.0001)
            if state[0] == ROUND_COUNT:
                return
            change(f"{changing_mount}/{index}/{number}")
            state[1] = number

    children = [start_child(change_objects)]
    if "--busy" in sys.argv:
        children.append(start_child(run_busy_loop))
    stale_count, round_count, longest, end_time = 0, 0, 0.0, time.monotonic() + SECONDS_PER_CASE
    while round_count < ROUND_COUNT and time.monotonic() < end_time:
        first_path, second_path = (
            f"{mount}/{index}/{round_count}" for mount in (first_mount, changing_mount)
        )
        assert not any(is_visible(path) for path in [first_path] + [second_path] * 3)
        state[0] = round_count
        while try_call(is_visible, first_path) is not True:
            pass
        start_time = time.monotonic()
        if try_call(is_visible, second_path) is False:
            stale_count += 1
            while try_call(is_visible, second_path) is False:
                longest = max(longest, time.monotonic() - start_time)
        while state[1] < round_count:
            time.sleep(0.0001)
        round_count += 1
    state[0] = ROUND_COUNT
    for get_result in children:
        get_result()
    return stale_count, round_count, longest


def main(binary, directory, is_control):
    mount_a, mount_b = start_cluster(directory)
    for index, (set_up, _, _) in enumerate(CASES.values()):
        for number in range(ROUND_COUNT):
            os.makedirs(f"{mount_a}/{index}/{number}")
            set_up(f"{mount_a}/{index}/{number}")
    # An inode gets the longest TTL one lease after its last change.
    time.sleep(10)
    total_count = 0
    for index, (name, (_, change, is_visible)) in enumerate(CASES.items()):
        first_mount = mount_a if IS_CONTROL else mount_b
        stale_count, round_count, longest = run_case(index, change, is_visible, mount_a, first_mount)
        print(f"{name:26} old answers: {stale_count:3} of {round_count:3}, for up to {longest * 1000:.1f} ms")
        total_count += stale_count
    print("expected: 0 old answers from mount A after the change was observed")
    print(f"actual: {total_count}")
    return int(total_count > 0)


run_scenario(main)
