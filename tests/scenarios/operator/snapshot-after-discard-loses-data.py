"""The deletion of one snapshot changes neither a later snapshot nor the file system.

A discarded log tree leaf has undone the removal of some files. Their blocks stay on the dead list of an earlier snapshot,
so the files read well, and a later snapshot has them, until that earlier one is deleted. --control loses no leaf.
"""

import os
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.operator_fixtures import (
    count_readable_files,
    discard_lost_metadata,
    lose_first_leaf,
    start_snapshot_mount,
)
from fixture.processes import require, run_command

CONTENTS = {f"sample-{index}": os.urandom(100_000) for index in range(10)}


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_servers_and_stores(binary, directory, mount_count=0, settings=["commit_interval=1h"])
    results = cluster.start_mount(0) / "results"
    results.mkdir()
    for name, contents in CONTENTS.items():
        (results / name).write_bytes(contents)
    cluster.check_command("snapshot", "create", "before")
    lose_first_leaf(cluster, lambda: [(results / name).unlink() for name in CONTENTS], is_control)
    discard_lost_metadata(cluster, is_control)

    # The manual's next steps: restore the affected files, here with the manual's own command.
    cluster.start_mount(0)
    snapshots, _ = start_snapshot_mount(cluster)
    run_command("rsync", "-aHAXS", f"{snapshots}/before/results/", results)
    cluster.check_command("snapshot", "create", "after")
    print("fsck --snapshot after:", cluster.run_admin("fsck", "--read-data", "--snapshot", "after"))
    print("fsck:", cluster.run_admin("fsck", "--read-data")[1][-700:])
    for path in (results, snapshots / "after/results"):
        require(count_readable_files(path, CONTENTS) == len(CONTENTS), f"the restore is incomplete ({path=})")

    cluster.check_command("snapshot", "delete", "before")
    time.sleep(8)
    print(cluster.check_command("snapshot", "list"))
    paths = [
        cluster.start_mount(1) / "results",
        start_snapshot_mount(cluster, "snapshots-1")[0] / "after/results",
    ]
    counts = [count_readable_files(path, CONTENTS) for path in paths]
    print(f"expected: readable files in the file system and in the snapshot `after`: {[len(CONTENTS)] * 2}")
    print(f"actual: {counts}")
    return counts != [len(CONTENTS)] * 2


run_scenario(run_test, uses_tmpfs=True)
