"""A schedule keeps a readable snapshot while its new ones cannot be merged.

A lost log tree leaf stops merging. The schedule's new snapshots stay pending but count toward --keep, so it deletes every
ready one. The discard then damages all that remain. --control loses no leaf.
"""

import os
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.operator_fixtures import (
    count_readable_files,
    discard_lost_metadata,
    list_snapshots,
    lose_first_leaf,
    start_snapshot_mount,
)

CONTENTS = {f"sample-{index}": os.urandom(100) for index in range(10)}
INTERVAL_SECONDS, KEEP_COUNT = 10, 3


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_servers_and_stores(binary, directory, mount_count=0, settings=["commit_interval=1h"])
    results = cluster.start_mount(0) / "results"
    results.mkdir()
    for name, contents in CONTENTS.items():
        (results / name).write_bytes(contents)
    cluster.check_command(
        "snapshot", "schedule", "set", "regular", f"--every={INTERVAL_SECONDS}s", f"--keep={KEEP_COUNT}"
    )
    time.sleep(INTERVAL_SECONDS * 2)
    lose_first_leaf(cluster, lambda: (results / "log").write_text("finished"), is_control)
    print("when merging stops:", cluster.check_command("snapshot", "list"), sep="\n")
    time.sleep(INTERVAL_SECONDS * (KEEP_COUNT + 1))
    print("later:", cluster.check_command("snapshot", "list"), sep="\n")
    print(cluster.check_command("snapshot", "schedule", "list"))

    snapshots, _ = start_snapshot_mount(cluster)
    counts = [count_readable_files(path / "results", CONTENTS) for path in snapshots.iterdir()]
    discard_lost_metadata(cluster, is_control)
    print("after the discard:", [snapshot["state"] for snapshot in list_snapshots(cluster)])
    print("expected: a snapshot from which the files can be copied while merging is stopped")
    print(f"actual: intact_snapshot_count={counts.count(len(CONTENTS))}")
    return len(CONTENTS) not in counts


run_scenario(run_test, uses_tmpfs=True)
