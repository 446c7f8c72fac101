"""On overlayfs, the backup link of a file fails with ESTALE directly after the file is replaced.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--replace-link]
--control removes the backup before the replacement. --replace-link renames another file over the backup.
"""

import os
import sys
from collections import Counter
from functools import partial
from pathlib import Path

from fixture.files import check_result, get_result, libc, read_file, try_call, write_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_cluster
from fixture.processes import start_child

PROCESS_COUNT = 4
ROUND_COUNT = 50


def count_wrong_results(name: str, is_control: bool) -> Counter[str]:
    counts: Counter[str] = Counter()
    write_file(name, b"0")
    for index in range(ROUND_COUNT):
        backup, old, new = f"{name}.{index}", b"%d" % index, b"%d" % (index + 1)
        write_file(f"{name}.new", new)
        os.link(name, backup)
        os.stat(backup)
        if is_control:
            os.unlink(backup)
        os.rename(f"{name}.new", name)
        if not is_control:
            counts["backup"] += try_call(read_file, backup) != old
            if "--replace-link" in sys.argv:
                write_file(f"{name}.new")
                counts["rename"] += get_result(os.rename, f"{name}.new", backup) != "success"
            counts["unlink"] += get_result(os.unlink, backup) != "success"
        counts["overlay"] += try_call(read_file, name) != new
        counts["upper"] += try_call(read_file, f"../upper/{name}") != new
    return counts


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    (mount_point,) = start_cluster(directory, mount_count=1)
    os.chdir(mount_point)
    for name in ("lower", "upper", "work", "merged"):
        os.mkdir(name)
    options = b"lowerdir=lower,upperdir=upper,workdir=work"
    check_result(libc.mount(b"overlay", b"merged", b"overlay", 0, options))
    os.chdir("merged")
    names = [f"file-{index}" for index in range(PROCESS_COUNT)]
    counts: Counter[str] = Counter()
    for get_counts in [start_child(partial(count_wrong_results, name, is_control)) for name in names]:
        counts.update(get_counts())
    print(f"expected: no wrong result\nactual:   {dict(counts)}")
    return any(counts.values())


run_scenario(run_test, timeout=90)
