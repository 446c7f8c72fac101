"""A backup from a snapshot has the intact files of a directory in which one name has lost its inode.

A snapshot that was pending during `discard-lost-metadata` keeps such a name, which failed the whole listing.
--control loses no leaf.
"""

import os
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.operator_fixtures import (
    count_readable_files,
    discard_lost_metadata,
    lose_first_leaf,
    start_snapshot_mount,
)
from fixture.processes import require, run_shell

CONTENTS = {f"sample-{index}": os.urandom(100) for index in range(500)}


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_servers_and_stores(binary, directory, mount_count=0, settings=["commit_interval=1h"])
    # The first mount has the lowest inode numbers, so its new inodes are in the first leaf and their names are not.
    first_mount, second_mount = cluster.start_mount(0), cluster.start_mount(1)
    (first_mount / "temporary").mkdir()
    (second_mount / "results").mkdir()
    for name, contents in CONTENTS.items():
        (second_mount / "results" / name).write_bytes(contents)
    cluster.stop_nodes("mount-1")

    def create_files() -> None:
        for index in range(100):
            (first_mount / "results" / f"new-{index}").touch()

    lose_first_leaf(cluster, create_files, is_control)
    cluster.check_command("snapshot", "create", "backup", "--no-wait")
    discard_lost_metadata(cluster, is_control)
    cluster.start_mount(0)
    cluster.check_command("merge", "wait")
    snapshots, _ = start_snapshot_mount(cluster)
    counts = []
    for source in (first_mount, snapshots / "backup"):
        output_directory = directory / f"copy-{len(counts)}"
        exit_status, output = run_shell(f"rsync -aHAXS {source}/results/ {output_directory}", timeout=100)
        print(f"rsync from {source.name}: {exit_status=} first_line={output.splitlines()[:1]}")
        counts.append(count_readable_files(output_directory, CONTENTS))
    name_count = run_shell(f"ls -f {snapshots}/backup/results | grep -c ^new-")[1]
    require(counts[1] == 0 or name_count == "100", f"the snapshot lacks the new names ({name_count=})")
    require(counts[0] == len(CONTENTS), "the copy from the ordinary mount is incomplete")
    print(f"expected: {len(CONTENTS)} intact files in the copy from the snapshot\nactual: {counts[1]}")
    return counts[1] != len(CONTENTS)


run_scenario(run_test, uses_tmpfs=True)
