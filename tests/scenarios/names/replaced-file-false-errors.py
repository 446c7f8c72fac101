"""While another node replaces a file by rename, a non-owner's link gives EPERM and inotify_add_watch ESTALE.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control another file is replaced.
"""

import os
import time
from collections import Counter
from pathlib import Path

from fixture.files import check_result, get_result, libc, write_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_cluster
from fixture.processes import start_child

IN_MODIFY = 2
# A local file system also gives ENOENT if the inode loses its last name during a link.
EXPECTED_RESULTS = {"link success", "link ENOENT", "watch success"}


def replace_file(root: str, name: str) -> None:
    write_file(f"{root}/new", b"data", 0o666)
    os.rename(f"{root}/new", f"{root}/{name}")


def count_results(root: str, deadline: float) -> Counter[str]:
    os.chdir(root)
    counts: Counter[str] = Counter()
    descriptor = libc.inotify_init()

    def add_watch() -> None:
        watch_id = libc.inotify_add_watch(descriptor, b"file", IN_MODIFY)
        check_result(watch_id)
        libc.inotify_rm_watch(descriptor, watch_id)

    while time.monotonic() < deadline:
        counts[f"link {get_result(os.link, 'file', 'link')}"] += 1
        get_result(os.unlink, "link")
        counts[f"watch {get_result(add_watch)}"] += 1
    return counts


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    local, remote = start_cluster(directory)
    os.umask(0)
    os.chmod(local, 0o777)
    replace_file(remote, "file")
    deadline = time.monotonic() + 10
    wait_for_counts = start_child(lambda: count_results(local, deadline), uid=1000)
    while time.monotonic() < deadline:
        replace_file(remote, "other" if is_control else "file")
    counts = wait_for_counts()
    print(f"expected: only {sorted(EXPECTED_RESULTS)}\nactual:   {dict(counts)}")
    return not counts.keys() <= EXPECTED_RESULTS


run_scenario(run_test, timeout=60)
