"""After another node's `chmod -R`, a tree whose directories have inotify watches is listed without a stall.

An editor or `inotifywait -r` adds such watches. --control adds none.
"""

import time
from pathlib import Path

from fixture.files import check_result, libc
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import run_command, start_process, wait_for_exit

DIRECTORY_COUNT = 12
IN_CREATE = 0x100
PRUNING_DELAY = 8
MAX_DURATION = 4


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_small_cluster(binary, directory, mount_count=2)
    first, second = cluster.mounts
    names = [f"sample-{index}" for index in range(DIRECTORY_COUNT)]
    for name in names:
        (second / "project" / name).mkdir(mode=0o755, parents=True)
    run_command("find", first / "project")
    inotify_descriptor = libc.inotify_init()
    for name in [] if is_control else names:
        check_result(libc.inotify_add_watch(inotify_descriptor, bytes(first / "project" / name), IN_CREATE))
    run_command("chmod", "-R", "g+w", second / "project")
    time.sleep(PRUNING_DELAY)

    start_time = time.monotonic()
    exit_status = wait_for_exit(start_process(run_command, "find", first / "project"), 120)
    duration = time.monotonic() - start_time
    print(f"expected: `find` over {DIRECTORY_COUNT} empty directories takes under {MAX_DURATION} s")
    print(f"actual: duration={duration:.2f} s exit_status={exit_status}")
    print(
        f"failed permission refreshes in the log: {len(cluster.find_log_lines('permission refresh failed'))}"
    )
    return exit_status != 0 or duration >= MAX_DURATION


run_scenario(run_test, timeout=200, uses_tmpfs=True)
