"""With one small store among four and a high dirty_limit, an admitted transaction never commits.

Usage: SCRIPT LOGMERGE_BINARY [--control]
Segments are then 512 KiB, and a client may have only 1,024 open ones. --control writes 400 MiB instead of 560 MiB.
"""

import os
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.processes import log_message, run_in_child


def write_and_sync(path: Path, size_mib: int) -> None:
    descriptor, contents = os.open(path, os.O_CREAT | os.O_WRONLY), os.urandom(1 << 20)
    for _ in range(size_mib):
        os.write(descriptor, contents)
    log_message("every write has returned")
    os.fsync(descriptor)


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    settings = ["dirty_limit=1GiB", "commit_interval=1min"]
    cluster = start_servers_and_stores(
        binary, directory, store_count=3, store_capacity="100GiB", settings=settings
    )
    cluster.add_store()
    cluster.set_capacity(3, 64 << 20)
    cluster.check_command("format", "store", "--index", 3, "--data-directory", cluster.get_path("store-3"))
    cluster.start_nodes(["store-3"])
    cluster.wait_for_health()
    mount_point, start_time = cluster.start_mount(0), time.monotonic()
    exit_status = run_in_child(lambda: write_and_sync(mount_point / "file", 400 if is_control else 560), 70)
    print("expected: exit_status=0 within 70 s")
    print(f"actual:   {exit_status=} after {time.monotonic() - start_time:.0f} s")
    print(*cluster.read_log("mount-0").splitlines()[:10], sep="\n")
    return exit_status != 0


run_scenario(run_test, timeout=160, uses_tmpfs=True)
