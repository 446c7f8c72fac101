"""On a mount that has had an overlayfs upper layer, the removal of a hard link stalls if another process looks that name up.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--no-overlay]
The lease is 24 s, so a stall takes 3 s. The overlay is unmounted first. With --control the other process polls another name.
"""

import os
import sys
import time
from pathlib import Path

from fixture.files import check_result, libc, write_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import start_process

LEASE_SECONDS, RUN_SECONDS = 24, 10


def poll_name(name: str) -> None:
    while True:
        os.path.exists(name)
        time.sleep(0.001)


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    os.chdir(start_small_cluster(binary, directory, 1, settings=[f"lease={LEASE_SECONDS}s"]).mounts[0])
    for name in ("lower", "upper", "work", "merged"):
        os.mkdir(name)
    if "--no-overlay" not in sys.argv:
        options = b"lowerdir=lower,upperdir=upper,workdir=work"
        check_result(libc.mount(b"overlay", b"merged", b"overlay", 0, options))
        check_result(libc.umount(b"merged"))
    write_file("file")
    start_process(poll_name, "other" if is_control else "lock")
    durations, end_time = [], time.monotonic() + RUN_SECONDS
    while (start_time := time.monotonic()) < end_time:
        os.link("file", "lock")
        os.unlink("lock")
        durations.append(time.monotonic() - start_time)
    stall_count = sum(seconds > LEASE_SECONDS / 10 for seconds in durations)
    print("expected: stall_count=0")
    print(f"actual:   {stall_count=} round_count={len(durations)} longest_seconds={max(durations):.2f}")
    return stall_count > 0


run_scenario(run_test, timeout=60, uses_tmpfs=True)
