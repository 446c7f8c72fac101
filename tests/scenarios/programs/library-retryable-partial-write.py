"""`File::append` and `FileSystem::write` return the retryable `BacklogFull` after they have changed the file.

Usage: library-retryable-partial-write.py BINARY [--control]
The control appends records of 1 MiB, which are one operation each.
"""

import os
import threading
import time

from fixture.isolation import IS_CONTROL, get_example_path, run_scenario
from fixture.library_client import LibraryClient
from fixture.local_cluster import LocalCluster, start_small_cluster

RECORD_BYTES = (1 if IS_CONTROL else 8) << 20
BACKLOG_FULL = "error kind=BacklogFull is_retryable=true"


def repeat_until_backlog_full(cluster: LocalCluster, client: LibraryClient, command: str) -> int:
    """Repeat command while the backlog grows to its hard limit. Return the number of successful calls."""
    cluster.run_admin("merge", "wait")
    cluster.run_admin("merge", "pause")

    def fill_backlog() -> None:
        while cluster.get_status()["backlog"]["trees"] < 2:
            with open(cluster.mounts[1] / "filler", "a") as filler:
                filler.write("x")
                filler.flush()
                os.fsync(filler.fileno())
            cluster.run_admin("merge", "finalize")

    success_count = 0
    threading.Timer(0.1, fill_backlog).start()
    while (result := client.run_command(command)).startswith("ok"):
        success_count += 1
        time.sleep(0.002)
    if result != BACKLOG_FULL:
        raise RuntimeError(f"unexpected result={result!r}")
    return success_count


def main(binary, work_directory, is_control):
    cluster = start_small_cluster(binary, work_directory, 2, ["backlog_soft_trees=2", "backlog_hard_trees=2"])
    client, mount = LibraryClient(get_example_path("library_driver"), cluster), cluster.mounts[0]
    results = []
    for trial_index in range(4):
        name = f"log-{trial_index}"
        client.run_command(f"write {name} a 0")
        client.run_command(f"open {name}")
        command = f"append {name} a {RECORD_BYTES}"
        success_count = repeat_until_backlog_full(cluster, client, command)
        cluster.run_admin("merge", "resume")
        while client.run_command(command) == BACKLOG_FULL:
            pass
        results.append(
            (
                "append, then one successful retry",
                (success_count + 1) * RECORD_BYTES,
                (mount / name).stat().st_size,
            )
        )
        client.run_command(f"drop {name}")
        client.run_command(f"remove {name}")
        if not IS_CONTROL:
            repeat_until_backlog_full(cluster, client, f"write table a {4 * RECORD_BYTES}")
            results.append(
                ("write over a complete file, refused", 4 * RECORD_BYTES, (mount / "table").stat().st_size)
            )
            cluster.run_admin("merge", "resume")
        cluster.run_admin("merge", "wait")
    for description, expected_bytes, actual_bytes in results:
        print(f"{description}: expected size={expected_bytes} actual size={actual_bytes}")
    return int(any(expected_bytes != actual_bytes for _, expected_bytes, actual_bytes in results))


run_scenario(main)
