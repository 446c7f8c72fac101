"""A fence during a COMMIT does not make a new SQLite connection overwrite that transaction once it has been acknowledged.

One node opens the database, in WAL mode with synchronous=FULL. A user without write permission has an idle connection. The node is cut
off beside a busy writer, while another node rewrites that writer's input and runs `ls -l`. The writer exits. After `resume`, a new one
inserts a row. The cut must fall between the sync of the WAL and the commit of the index, so there are several attempts.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--writable]
  --control   the idle connection is closed before the new writer starts
  --writable  the idle connection's user may write
"""

import contextlib
import itertools
import multiprocessing
import os
import sqlite3
import sys
import time
from pathlib import Path

from fixture.fences import list_refused_uids, resume_mount
from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import (
    require,
    run_command,
    run_in_child,
    start_process,
    switch_user,
    wait_for_exit,
    wait_until,
)

ATTEMPT_COUNT, READER_UID, LAST_VALUE = 12, 1000, -1


def connect_database(directory: Path) -> sqlite3.Connection:
    connection = sqlite3.connect(directory / "database", isolation_level=None)
    connection.execute("PRAGMA synchronous=FULL")
    return connection


def run_attempt(cluster: NetworkCluster, name: str, is_control: bool) -> bool:
    local, remote = (mount_point / name for mount_point in cluster.mount_points)
    remote.mkdir()
    write_synced_file(remote / "input", b"old")
    has_table, has_reader, stops_writer, stops_reader = (multiprocessing.Event() for _ in range(4))
    acknowledged_count = multiprocessing.RawValue("i", 0)

    def insert_rows() -> None:
        connection = connect_database(local)
        connection.executescript(
            "PRAGMA journal_mode=WAL; PRAGMA wal_autocheckpoint=0; CREATE TABLE samples(value)"
        )
        has_table.set()
        with contextlib.suppress(sqlite3.Error, OSError):
            for value in itertools.takewhile(lambda _: not stops_writer.is_set(), itertools.count()):
                (local / "input").read_bytes()
                connection.execute("INSERT INTO samples VALUES (?)", [value])
                acknowledged_count.value = value + 1
        connection.close()

    def hold_connection() -> None:
        if "--writable" not in sys.argv:
            switch_user(READER_UID)
        connection = sqlite3.connect(local / "database", timeout=30)
        connection.execute("SELECT count(*) FROM samples").fetchall()
        has_reader.set()
        stops_reader.wait()

    def insert_last_row() -> int:
        with contextlib.suppress(sqlite3.Error), contextlib.closing(connect_database(local)) as connection:
            connection.execute("INSERT INTO samples VALUES (?)", [LAST_VALUE])
            return 0
        return 1

    writer_id = start_process(insert_rows)
    require(has_table.wait(20), "the writer did not start")
    reader_id = start_process(hold_connection)
    require(has_reader.wait(20), "the reader did not start")
    time.sleep(0.3)
    replay_count = cluster.read_log("mount-0").count("replay finished")
    cluster.block_traffic(["mount-0"], cluster.stores, one_way=True)
    time.sleep(0.2)
    cluster.block_traffic(["mount-0"], cluster.servers + cluster.stores)
    # This waits for the fence.
    write_synced_file(remote / "input", b"new")
    run_command("ls", "-l", remote)
    stops_writer.set()
    cluster.unblock_traffic()
    require(
        wait_until(lambda: cluster.read_log("mount-0").count("replay finished") > replay_count, 30),
        "mount-0 did not rejoin",
    )
    writer_status = wait_for_exit(writer_id, 20)
    require(writer_status, "the writer did not exit")
    if is_control:
        stops_reader.set()
        wait_for_exit(reader_id, 20)
    time.sleep(0.5)
    refused_uids = list_refused_uids(cluster.mount_points[0])
    resume_mount(cluster.mount_points[0])
    last_status = run_in_child(insert_last_row, 20)
    stops_reader.set()
    wait_for_exit(reader_id, 20)
    with contextlib.closing(connect_database(remote)) as connection:
        stored = {value for (value,) in connection.execute("SELECT value FROM samples")}
    lost_values = sorted({*range(acknowledged_count.value), *[LAST_VALUE] * (last_status == 0)} - stored)
    print(
        f"actual:   {lost_values=}, acknowledged_count={acknowledged_count.value}, {refused_uids=}, {writer_status=}, {last_status=}"
    )
    return bool(lost_values)


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    os.umask(0o022)
    cluster = NetworkCluster(binary, directory, mount_count=2, store_capacity="512MiB", settings=["lease=3s"])
    print("expected: lost_values=[]")
    return any(run_attempt(cluster, f"attempt-{index}", is_control) for index in range(ATTEMPT_COUNT))


run_scenario(run_test, timeout=400, uses_tmpfs=True)
