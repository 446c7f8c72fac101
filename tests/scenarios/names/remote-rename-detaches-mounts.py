"""A rename of a directory on mount A detaches the mounts below it on mount B, if B looks up the old name meanwhile.

Usage: SCRIPT LOGMERGE [--control] [--legacy-kernel]
--control leaves out the process that polls the old name.
"""

import os
import time

from fixture.files import check_result, libc, read_file, try_call, write_file
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import start_cluster
from fixture.processes import start_child

ROUND_COUNT = 50


def main(binary, directory, is_control):
    mount_a, mount_b = start_cluster(directory)
    detached_count = 0
    for index in range(ROUND_COUNT):
        os.makedirs(f"{mount_a}/old-{index}/scratch")
        check_result(libc.mount(b"tmpfs", f"{mount_b}/old-{index}/scratch".encode(), b"tmpfs", 0, None))
        write_file(f"{mount_b}/old-{index}/scratch/file", b"data")

        def poll_old_name():
            while not IS_CONTROL and os.path.exists(f"{mount_b}/old-{index}"):
                pass

        wait_for_poller = start_child(poll_old_name, 47001)
        time.sleep(0.05)
        os.rename(f"{mount_a}/old-{index}", f"{mount_a}/new-{index}")
        wait_for_poller()
        detached_count += try_call(read_file, f"{mount_b}/new-{index}/scratch/file") != b"data"
    print(
        f"expected: the tmpfs follows each of {ROUND_COUNT} renames\nactual: {detached_count} were detached"
    )
    return int(detached_count > 0)


run_scenario(main)
