"""mkdir of a name to which another mount is moving a directory fails with ESTALE instead of EEXIST.

Usage: SCRIPT LOGMERGE [--control] [--legacy-kernel]
Mount A exchanges two directories in different parents, so both names always exist and nothing is removed.
--control runs the exchanges on mount B too.
"""

import collections
import os
import time

from fixture.files import rename_with_flags, try_call
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import start_cluster
from fixture.processes import start_child

DURATION_SECONDS = 15


def main(binary, directory, is_control):
    mount_a, mount_b = start_cluster(directory)
    if IS_CONTROL:
        mount_a = mount_b
    for name in ("p/x", "q/x"):
        os.makedirs(f"{mount_a}/{name}")
    [os.open(f"{mount_b}/{name}", os.O_DIRECTORY) for name in ("p/x", "q/x")]
    end_time = time.monotonic() + DURATION_SECONDS

    def exchange_directories():
        exchange_count = 0
        while time.monotonic() < end_time:
            rename_with_flags(f"{mount_a}/p/x", f"{mount_a}/q/x", 2)
            exchange_count += 1
            time.sleep(0.02)
        return exchange_count

    get_exchange_count, counts = start_child(exchange_directories), collections.Counter()
    while time.monotonic() < end_time:
        counts[try_call(os.mkdir, f"{mount_b}/p/x")] += 1
        time.sleep(0.0005)
    print(f"expected: only EEXIST, during {get_exchange_count()} exchanges\nactual: {dict(counts)}")
    return int(set(counts) != {"EEXIST"})


run_scenario(main)
