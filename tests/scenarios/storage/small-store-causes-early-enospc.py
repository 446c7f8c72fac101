"""Most of the space that `df` shows must be usable. Usage: SCRIPT LOGMERGE_BINARY [--control]

With --control there are three stores, so that each holds every segment.
"""

import shutil
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.small_stores import fill_file_system, start_with_small_stores


def main(binary: str, directory: Path, is_control: bool) -> bool:
    if is_control:
        cluster = start_servers_and_stores(binary, directory, store_capacity="96MiB")
    else:
        cluster = start_with_small_stores(binary, directory)
    mount_point = cluster.start_mount(0)
    available_bytes = shutil.disk_usage(mount_point).free
    written_bytes = fill_file_system(mount_point)
    print(f"expected: at least 80% of {available_bytes=}\nactual: {written_bytes=}")
    return written_bytes < 0.8 * available_bytes


run_scenario(main, uses_tmpfs=True)
