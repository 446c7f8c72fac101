"""A fence that discards SQLite's WAL index does not make a new connection overwrite synced transactions.

One node opens the database, with synchronous=FULL. Just after a COMMIT has returned, its mount is cut off for a lease, while another
node rewrites a file that it has read, and runs `ls -l`. After `resume`, a new connection inserts a row while the first one is idle.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  a periodic writeback passes between the COMMIT and the cut
"""

import sqlite3
import subprocess
import sys
import time
from pathlib import Path

from fixture.fences import list_refused_uids, resume_mount
from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, run_command, wait_until

WRITEBACK_SECONDS = 3
INTERPRETER_SOURCE = """
import sqlite3, sys
for line in sys.stdin:
    try:
        exec(line)
        print("ok", flush=True)
    except (OSError, sqlite3.Error) as error:
        print(error, flush=True)
"""
CONNECT = "db = sqlite3.connect('database', isolation_level=None); db.execute('PRAGMA synchronous=FULL')"


def start_interpreter(directory: Path) -> subprocess.Popen[str]:
    command = [sys.executable, "-I", "-c", INTERPRETER_SOURCE]
    return subprocess.Popen(command, cwd=directory, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


def run_statement(process: subprocess.Popen[str], statement: str) -> str:
    assert process.stdout is not None
    print(statement, file=process.stdin, flush=True)
    return process.stdout.readline().strip()


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2, store_capacity="256MiB")
    local, remote = cluster.mount_points
    write_synced_file(remote / "input", b"old")
    writer, later_writer = start_interpreter(local), start_interpreter(local)
    results: dict[int, str] = {}

    def insert_row(process: subprocess.Popen[str], value: int) -> None:
        results[value] = run_statement(process, f"db.execute('INSERT INTO samples VALUES ({value})')")

    run_statement(writer, CONNECT)
    run_statement(writer, "db.executescript('PRAGMA journal_mode=WAL; CREATE TABLE samples(value)')")
    insert_row(writer, 1)
    time.sleep(WRITEBACK_SECONDS)
    (local / "input").read_bytes()
    for value in (2, 3, 4):
        insert_row(writer, value)
    require(set(results.values()) == {"ok"}, f"an insert failed ({results=})")
    if is_control:
        time.sleep(WRITEBACK_SECONDS)
    (local / "input").read_bytes()
    cluster.block_traffic(["mount-0"], cluster.servers + cluster.stores)
    # This waits for the fence.
    write_synced_file(remote / "input", b"new")
    run_command("ls", "-l", remote)
    cluster.unblock_traffic()
    require(
        wait_until(lambda: "replay finished" in cluster.read_log("mount-0"), 30), "mount-0 did not rejoin"
    )
    time.sleep(1)
    print(f"refused_uids={list_refused_uids(local)}")
    resume_mount(local)
    print("connect:", run_statement(later_writer, CONNECT))
    insert_row(later_writer, 5)
    for process in (later_writer, writer):
        process.communicate()
    stored = [value for (value,) in sqlite3.connect(remote / "database").execute("SELECT value FROM samples")]
    acknowledged = [value for value, result in results.items() if result == "ok"]
    print(f"expected: every row of {acknowledged=}\nactual:   {stored=}, {results=}")
    return not set(acknowledged) <= set(stored)


run_scenario(run_test, timeout=90, uses_tmpfs=True)
