"""A descendant of a process that lost a lock only reads a WAL database. Another user's SQLite then fails or gets SIGBUS.

Usage: SCRIPT LOGMERGE_BINARY [--control]
The lost lock is on another file, and both connections are opened after the fence. With --control the reader is no descendant.
"""

import fcntl
import os
import signal
import sqlite3
import subprocess
import time

from fixture.fences import build_user_command
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import run_in_child

HOLDER_UID = 1000
READER = """import sqlite3, sys
print(flush=True); input()
database = sqlite3.connect("database")
print(database.execute("SELECT count(*) FROM samples").fetchall(), flush=True); input()"""


def run_test(binary, directory, is_control):
    cluster = start_small_cluster(binary, directory, 2, settings=["lease=3s"])
    local, remote = cluster.mounts
    (remote / "lock").touch()
    remote.chmod(0o777)
    holder_prefix = build_user_command(HOLDER_UID, "flock", "--close", "lock")
    reader_command = ["/usr/bin/python3", "-c", READER]
    commands = [holder_prefix + reader_command] + [reader_command] * is_control
    jobs = [
        subprocess.Popen(command, cwd=local, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        for command in commands
    ]
    for job in jobs:
        job.stdout.readline()
    cluster.signal_node("mount-0", signal.SIGSTOP)
    with (remote / "lock").open() as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
    cluster.signal_node("mount-0", signal.SIGCONT)
    time.sleep(1)

    def run_writer():
        database = sqlite3.connect(local / "database", isolation_level=None)
        database.executescript("PRAGMA journal_mode=WAL; CREATE TABLE samples(id)")
        for path in local.glob("database*"):
            path.chmod(0o666)
        os.write(jobs[-1].stdin.fileno(), b"\n")
        print("reader:", jobs[-1].stdout.readline())
        for row_id in range(10):
            database.execute("INSERT INTO samples VALUES (?)", (row_id,))
            time.sleep(0.5)

    exit_status = run_in_child(run_writer, 30)
    print(f"expected: the writer succeeds\nactual:   {exit_status=}")
    return exit_status != 0


run_scenario(run_test, timeout=60)
