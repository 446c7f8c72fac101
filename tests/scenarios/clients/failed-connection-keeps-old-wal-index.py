"""A refused writeback reverts SQLite's WAL index, and a new connection then overwrites acknowledged transactions.

Usage: SCRIPT LOGMERGE_BINARY [--control]
Another user's process has lost the flock of an unrelated file in a fence. It later queries a database that is newer than the fence, and exits.
The writer's idle connection keeps its lock of the index, so a new connection runs no recovery. One node opens the database.
With --control that process closes the unrelated file first.
"""

import sqlite3
import subprocess
import sys
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, run_command, run_shell, wait_until

# This exceeds the interval of the periodic writeback.
WRITEBACK_SECONDS = 8
INTERPRETER_SOURCE = """
import fcntl, sqlite3, sys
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
    cluster = NetworkCluster(binary, directory, mount_count=2, store_capacity="256MiB", settings=["lease=5s"])
    local, remote = cluster.mount_points
    reader, writer, later_writer = (start_interpreter(local) for _ in range(3))
    local.chmod(0o777)
    run_statement(reader, "import os; os.setuid(1000)")
    result = run_statement(reader, "lock = open('lock', 'w'); fcntl.flock(lock, fcntl.LOCK_EX)")
    require(result == "ok", f"flock failed ({result=})")
    run_command("touch", local / "probe")
    run_command("sync", "-f", local)
    cluster.block_traffic(cluster.servers, ["mount-0"])
    # This waits for the fence.
    run_command("flock", remote / "lock", "true")
    cluster.unblock_traffic()
    require(wait_until(lambda: cluster.count_fences("mount-0"), 30), "mount-0 was not fenced")
    require(run_shell(f"ls {local}")[0] == 0, "mount-0 did not rejoin")
    if is_control:
        run_statement(reader, "lock.close()")
    acknowledged: list[int] = []

    def insert_row(process: subprocess.Popen[str], value: int) -> None:
        if run_statement(process, f"db.execute('INSERT INTO samples VALUES ({value})')") == "ok":
            acknowledged.append(value)

    run_statement(writer, CONNECT)
    run_statement(writer, "db.executescript('PRAGMA journal_mode=WAL; CREATE TABLE samples(value)')")
    for path in local.glob("database*"):
        path.chmod(0o666)
    insert_row(writer, 1)
    require(acknowledged == [1], "the first insert failed")
    time.sleep(WRITEBACK_SECONDS)
    print("query:", run_statement(reader, f"{CONNECT}; db.execute('SELECT * FROM samples').fetchall()"))
    insert_row(writer, 2)
    time.sleep(WRITEBACK_SECONDS)
    reader.communicate()
    run_statement(later_writer, CONNECT)
    insert_row(later_writer, 3)
    for process in (later_writer, writer):
        process.communicate()
    stored = [value for (value,) in sqlite3.connect(local / "database").execute("SELECT value FROM samples")]
    exit_statuses = [process.returncode for process in (reader, writer, later_writer)]
    print(f"expected: every row of {acknowledged=}\nactual:   {stored=}, {exit_statuses=}")
    return not set(acknowledged) <= set(stored)


run_scenario(run_test, timeout=90)
