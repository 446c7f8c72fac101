"""A reader that lost its shared lock in a fence gets another node's later version without an error, by sendfile or a mapping.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--mapping | --prefetch]
The result is that of sendfile, and with --mapping that of SQLite. With --prefetch, posix_fadvise on a new descriptor precedes them.
One SQLite read transaction (rollback journal, mmap_size > 0) sees half of a transfer, and its COMMIT succeeds.
With --control the readers use read(2), which fails with EIO.
"""

import fcntl
import os
import signal
import sqlite3
import sys
import time
from pathlib import Path

from fixture.files import try_call, write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import require, run_in_child, run_shell, wait_until

SCHEMA = "CREATE TABLE pending(n); CREATE TABLE done(n); INSERT INTO pending VALUES (100); INSERT INTO done VALUES (0)"
TRANSFER = "BEGIN IMMEDIATE; UPDATE pending SET n = n - 40; UPDATE done SET n = n + 40; COMMIT"


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_small_cluster(binary, directory, 2, settings=["lease=5s"])
    local, remote = cluster.mounts
    write_synced_file(remote / "file", b"old".ljust(65536))
    writer = sqlite3.connect(remote / "database", isolation_level=None, timeout=60)
    writer.executescript(SCHEMA)
    # A file that another node has written within a lease is opened for direct I/O.
    time.sleep(6)
    descriptor, copy = os.open(local / "file", os.O_RDONLY), os.memfd_create("copy")
    fcntl.flock(descriptor, fcntl.LOCK_SH)
    reader = sqlite3.connect(local / "database", isolation_level=None)
    reader.execute(f"PRAGMA mmap_size={0 if is_control else 1 << 28}")
    reader.execute("BEGIN")
    [(pending_count,)] = reader.execute("SELECT n FROM pending").fetchall()

    cluster.signal_node("mount-0", signal.SIGSTOP)
    writer.executescript(TRANSFER)
    with open(remote / "file", "r+b") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        file.write(b"new")
    cluster.signal_node("mount-0", signal.SIGCONT)
    require(wait_until(lambda: cluster.find_log_lines("client was fenced"), 30), "mount-0 was not fenced")
    time.sleep(6)
    # Another job on that node reads both files.
    query = "PRAGMA mmap_size=268435456; SELECT * FROM done"
    other_job = run_shell(f"cat {local}/file > /dev/null; sqlite3 {local}/database '{query}'")
    print(f"{other_job=}")

    def send_contents() -> bytes:
        os.sendfile(copy, descriptor, 0, 3)
        return os.pread(copy, 3, 0)

    if "--prefetch" in sys.argv:
        os.posix_fadvise(os.open(local / "file", os.O_RDONLY), 0, 0, os.POSIX_FADV_WILLNEED)
    contents = try_call(os.pread, descriptor, 3, 0) if is_control else try_call(send_contents)

    def read_total() -> int:
        """Returns 0 after an error."""
        try:
            total = pending_count + reader.execute("SELECT n FROM done").fetchall()[0][0]
            reader.execute("COMMIT")
        except sqlite3.Error:
            return 0
        return total

    # A failed page fault raises SIGBUS.
    total = run_in_child(read_total, 30)
    print(f"expected: contents=b'old' and total=100, or errors\nactual:   {contents=}, {total=}")
    return total not in (0, 100, -signal.SIGBUS) if "--mapping" in sys.argv else contents == b"new"


run_scenario(run_test, timeout=90)
