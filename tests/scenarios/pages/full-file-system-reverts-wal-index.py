"""A full file system reverts SQLite's WAL index, and synced transactions vanish. No node fails.

Usage: SCRIPT LOGMERGE_BINARY [--control]
One connection inserts rows with synchronous=FULL. Another job fills the file system before the index is written back, and later
frees the space. commit_interval=120s only widens that window, which is 2 s by default.
With --control the index is in the heap (locking_mode=EXCLUSIVE) instead of a mapping.
"""

import contextlib
import itertools
import os
import signal
import sqlite3
import sys
import time
from pathlib import Path

from fixture.files import get_result, write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import LocalCluster
from fixture.processes import require, run_command, run_in_child, wait_until

ROW_COUNT = 10


def fill_file_system(path: Path) -> None:
    with open(path, "wb", buffering=0) as filler:
        offsets = itertools.count(0, 1 << 20)
        for length in (1 << 20, 1 << 16, 4096, 2000):
            while get_result(os.pwrite, filler.fileno(), os.urandom(length), next(offsets)) == "success":
                pass


def remove_filler(remote: Path, writer: Path) -> None:
    """Returns when the mount at writer has space."""
    (remote / "filler").unlink(missing_ok=True)
    has_space = wait_until(
        lambda: get_result(write_synced_file, writer / "probe", bytes(1 << 20)) == "success", 60, 1
    )
    require(has_space, "no space was freed")


def run_connection(local: Path, remote: Path, log_path: Path, is_control: bool) -> None:
    """Appends each acknowledged id to log_path. Ends at the first error or SIGBUS after the file system was full."""
    database = sqlite3.connect(local / "database", isolation_level=None)
    if is_control:
        database.execute("PRAGMA locking_mode=EXCLUSIVE")
    database.executescript("PRAGMA journal_mode=WAL; PRAGMA synchronous=FULL; CREATE TABLE samples(id)")

    def try_insert_row(row_id: int) -> bool:
        try:
            database.execute("INSERT INTO samples VALUES (?)", (row_id,))
        except sqlite3.OperationalError as error:
            return error.sqlite_errorcode != sqlite3.SQLITE_FULL
        with log_path.open("a") as log:
            print(row_id, file=log)
        return True

    # A stat writes the modified pages back.
    run_command("ls", "-l", local)
    for row_id in range(ROW_COUNT):
        try_insert_row(row_id)
    require(run_in_child(lambda: fill_file_system(remote / "filler"), 120) == 0, "the filler failed")
    run_command("ls", "-l", local)
    time.sleep(1)
    with contextlib.suppress(sqlite3.OperationalError):
        print("visible rows:", database.execute("SELECT count(*) FROM samples").fetchall(), flush=True)
    remove_filler(remote, local)
    require(wait_until(lambda: try_insert_row(ROW_COUNT), 30, 1), "the database stayed full")
    database.close()


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    options = ["--workers=1", "--store-capacity=64MiB"]
    options += [option for option in sys.argv if option.startswith("--mount-option=")]
    cluster = LocalCluster(binary, directory, *options, settings=["commit_interval=120s"])
    local, remote = cluster.mounts
    log_path = directory / "acknowledged"
    exit_status = run_in_child(lambda: run_connection(local, remote, log_path, is_control), 180)
    require(exit_status in (0, -signal.SIGBUS), f"the connection failed ({exit_status=})")
    remove_filler(remote, remote)
    acknowledged = set(map(int, log_path.read_text().split()))
    require(len(acknowledged) >= ROW_COUNT, "an insert failed")
    database = sqlite3.connect(remote / "database")
    missing = sorted(acknowledged - {row[0] for row in database.execute("SELECT id FROM samples")})
    print(f"expected: all {len(acknowledged)} acknowledged rows\nactual:   {missing=}, {exit_status=}")
    return bool(missing)


run_scenario(run_test, timeout=240)
