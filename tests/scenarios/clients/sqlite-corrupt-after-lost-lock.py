"""A SQLite process that lost its lock in a fence overwrites the rollback journal of a healthy node.

Usage: sqlite-corrupt-after-lost-lock.py BINARY [--control]. With --control the pause is too short for a fence.
"""

import sqlite3
import time

from fixture.isolation import IS_CONTROL, run_scenario
from fixture.loopback_cluster import start_servers_and_stores

# The table exceeds SQLite's default cache of 2 MB, so an UPDATE writes the database before its COMMIT.
ROW_COUNT = 5000


def connect_database(mount):
    connection = sqlite3.connect(mount / "database", isolation_level=None, timeout=30)
    connection.execute("PRAGMA synchronous=EXTRA")
    return connection


def run_statements(node, connection, *statements):
    for statement in statements:
        try:
            connection.execute(statement)
            print(f"node {node}: {statement}: success")
        except sqlite3.Error as error:
            print(f"node {node}: {statement}: {error.sqlite_errorname}")
            return


def main(binary, directory, is_control):
    cluster = start_servers_and_stores(binary, directory)
    mounts = [cluster.start_mount(index) for index in range(3)]
    first, second = connect_database(mounts[0]), connect_database(mounts[1])
    first.executescript("CREATE TABLE samples(state, padding); BEGIN")
    first.executemany("INSERT INTO samples VALUES ('committed', ?)", [("x" * 1000,)] * ROW_COUNT)
    first.execute("COMMIT")

    def start_update():
        run_statements(1, second, "BEGIN IMMEDIATE", "UPDATE samples SET state = 'discarded'")

    run_statements(0, first, "BEGIN IMMEDIATE")
    cluster.pause_mount(0, (lambda: time.sleep(3)) if IS_CONTROL else start_update)
    time.sleep(2)
    run_statements(0, first, "INSERT INTO samples VALUES ('new', '')", "COMMIT")
    first.close()
    if IS_CONTROL:
        start_update()
    run_statements(1, second, "ROLLBACK")
    second.close()
    try:
        counts = dict(
            connect_database(mounts[2]).execute("SELECT state, count(*) FROM samples GROUP BY state")
        )
    except sqlite3.DatabaseError as error:
        counts = {"error": error}
    print(f"expected: {ROW_COUNT} committed rows; actual: {counts}")
    return int(counts.get("committed") != ROW_COUNT)


run_scenario(main)
