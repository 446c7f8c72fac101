"""Three mounts repeatedly exchange a file with a directory, and some calls fail with ESTALE.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control both names are files.
"""

import collections
import os
import time
from functools import partial

from fixture.files import get_result, rename_with_flags, write_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_cluster
from fixture.processes import start_child

RENAME_EXCHANGE = 2


def count_exchange_results(root):
    counts, deadline = collections.Counter(), time.monotonic() + 10
    while time.monotonic() < deadline:
        counts[get_result(rename_with_flags, f"{root}/first", f"{root}/second", RENAME_EXCHANGE)] += 1
    return counts


def run_test(binary, directory, is_control):
    roots = start_cluster(directory, 3)
    write_file(f"{roots[0]}/first")
    (write_file if is_control else os.mkdir)(f"{roots[0]}/second")
    counts = collections.Counter()
    for get_counts in [start_child(partial(count_exchange_results, root)) for root in roots]:
        counts.update(get_counts())
    print(f"expected: every exchange succeeds\nactual:   {dict(counts)}")
    return set(counts) != {"success"}


run_scenario(run_test, timeout=90)
