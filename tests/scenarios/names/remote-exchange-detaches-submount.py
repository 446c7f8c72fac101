"""Another node's exchanges of directories that have different parents detach a submount, on root's mount.

Usage: SCRIPT LOGMERGE_BINARY [--control]
Three of four directories have a submount, and local processes enter them and read files. --control omits those readers.
"""

import os
import random
import signal
import time
from pathlib import Path

from fixture.files import read_file, rename_with_flags, try_call, write_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import run_command, start_process

NAMES = ["p/a", "p/b", "q/a", "q/r/a"]
SUBMOUNT_COUNT = 3
DURATION_SECONDS = 35


def read_repeatedly(local: Path) -> None:
    random.seed()
    while True:
        path = local / random.choice(NAMES)
        try_call(os.chdir, path)
        try_call(read_file, "scratch/file")
        try_call(read_file, path / "scratch/file")
        time.sleep(0.001)


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_small_cluster(binary, directory, mount_count=2)
    local, remote = cluster.mounts
    for index, name in enumerate(NAMES):
        os.makedirs(local / name / "scratch")
        # Keeps the dentry cached, as a working directory does.
        os.open(local / name, os.O_PATH)
        if index < SUBMOUNT_COUNT:
            run_command("mount", "-t", "tmpfs", "submount", local / name / "scratch")
        write_file(local / name / "scratch/file", b"data")
    reader_ids = [start_process(read_repeatedly, local) for _ in range(0 if is_control else 3)]
    deadline, submount_count = time.monotonic() + DURATION_SECONDS, SUBMOUNT_COUNT
    exchanges: list[list[str]] = []
    while submount_count == SUBMOUNT_COUNT and time.monotonic() < deadline:
        exchanges.append(random.sample(NAMES, 2))
        rename_with_flags(*(remote / name for name in exchanges[-1]), 2)
        submount_count = Path("/proc/self/mountinfo").read_text().count(" tmpfs submount ")
    for reader_id in reader_ids:
        os.kill(reader_id, signal.SIGKILL)
    print(f"expected: submount_count={SUBMOUNT_COUNT}")
    print(
        f"actual:   {submount_count=} after {len(exchanges)} exchanges, the last of which are {exchanges[-3:]}"
    )
    print(*cluster.find_log_lines("WARN", "failed", node="mount-0")[-3:], sep="\n")
    return submount_count != SUBMOUNT_COUNT


run_scenario(run_test, timeout=120, uses_tmpfs=True)
