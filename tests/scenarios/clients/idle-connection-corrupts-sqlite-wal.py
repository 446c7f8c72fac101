"""After a fence, one idle SQLite connection makes new WAL connections on its node lose acknowledged transactions.

Usage: SCRIPT LOGMERGE_BINARY [--control]
Only one node opens the database. With --control the idle process exits before the writers start.
A writer may get errors or SIGBUS, but every row that was acknowledged must be stored. That includes one row from before
the fence, and one that must be acknowledged after the idle process has exited.
"""

import contextlib
import signal
import sqlite3
import subprocess
import sys
import time
from collections import Counter
from functools import partial
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import (
    require,
    run_command,
    run_in_child,
    run_shell,
    start_process,
    wait_for_exit,
    wait_until,
)

WRITER_COUNT, TEST_SECONDS = 2, 40
IDLE_SOURCE = """
import sqlite3, sys
connection = sqlite3.connect(sys.argv[1], isolation_level=None)
connection.execute("PRAGMA journal_mode=WAL")
connection.execute("CREATE TABLE samples(name)")
connection.execute("INSERT INTO samples VALUES ('first')")
connection.execute("PRAGMA wal_checkpoint")
print(flush=True)
input()
"""


def insert_rows(path: Path, log_path: Path, writer_index: int) -> None:
    """Appends each acknowledged name to log_path."""
    errors: Counter[str] = Counter()
    deadline = time.monotonic() + TEST_SECONDS
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as connection:
        while time.monotonic() < deadline:
            name = f"{writer_index}-{time.monotonic_ns()}"
            try:
                connection.execute("PRAGMA synchronous=FULL")
                connection.execute("INSERT INTO samples VALUES (?)", [name])
                with log_path.open("a") as log:
                    log.write(f"{name}\n")
            except sqlite3.Error as error:
                errors[str(error)] += 1
            time.sleep(0.01)
    print(f"{writer_index=}, errors={dict(errors)}", flush=True)


def insert_last_row(path: Path) -> None:
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.execute("INSERT INTO samples VALUES ('last')")


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2, store_capacity="1GiB", settings=["lease=5s"])
    local, remote = cluster.mount_points
    path = local / "database"
    command = [sys.executable, "-I", "-c", IDLE_SOURCE, path]
    idle_process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    require(
        idle_process.stdout is not None and idle_process.stdout.readline() == b"\n", "no table was created"
    )
    run_command("touch", local / "probe")
    run_command("sync", "-f", local)
    cluster.block_traffic(cluster.servers, ["mount-0"])
    # This waits for the fence.
    run_command("touch", remote / "probe")
    cluster.unblock_traffic()
    require(wait_until(lambda: cluster.count_fences("mount-0"), 30), "mount-0 was not fenced")
    require(run_shell(f"ls {local}")[0] == 0, "mount-0 did not rejoin")
    if is_control:
        idle_process.communicate(b"\n")
    log_path = directory / "acknowledged"
    log_path.touch()
    writers = [start_process(partial(insert_rows, path, log_path, index)) for index in range(WRITER_COUNT)]
    exit_statuses = [wait_for_exit(writer, TEST_SECONDS + 30) for writer in writers]
    allowed_statuses = {0} if is_control else {0, -signal.SIGBUS}
    require(set(exit_statuses) <= allowed_statuses, f"a writer failed ({exit_statuses=})")
    if not is_control:
        idle_process.communicate(b"\n")
    acknowledged = set(log_path.read_text().split())
    print(f"acknowledged_count={len(acknowledged)}, {exit_statuses=}")
    require(len(acknowledged) > 0 or not is_control, "the control inserted no row")
    # The kernel releases the idle process's files after its exit.
    if not wait_until(lambda: run_in_child(partial(insert_last_row, path), 20) == 0, 20, interval=1):
        print("expected: a row can be inserted after the idle process has exited")
        return True
    acknowledged |= {"first", "last"}
    with contextlib.closing(sqlite3.connect(path)) as connection:
        try:
            integrity = connection.execute("PRAGMA integrity_check").fetchone()[0]
            stored = {name for (name,) in connection.execute("SELECT name FROM samples")}
        except sqlite3.DatabaseError as error:
            integrity, stored = str(error), set()
    lost_count = len(acknowledged - stored)
    print(f"expected: lost_count=0, integrity='ok'\nactual:   {lost_count=}, {integrity=}")
    return (lost_count, integrity) != (0, "ok")


run_scenario(run_test, timeout=120)
