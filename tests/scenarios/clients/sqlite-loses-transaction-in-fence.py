"""A fence undoes the unlink with which SQLite has committed a synchronous=FULL transaction.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control SQLite uses synchronous=EXTRA.
"""

import contextlib
import sqlite3

from fixture.isolation import IS_CONTROL, run_scenario
from fixture.network_cluster import NetworkCluster


def run_statement(root, statement):
    with contextlib.closing(sqlite3.connect(root / "database", isolation_level=None)) as connection:
        connection.execute(f"PRAGMA synchronous={'EXTRA' if IS_CONTROL else 'FULL'}")
        return connection.execute(statement).fetchall()


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(binary, directory, mount_count=2, settings=["commit_interval=1h"])
    local, remote = cluster.mount_points
    run_statement(local, "CREATE TABLE samples(name)")
    cluster.block_traffic(cluster.servers, ["mount-0"])
    tables = run_statement(remote, "SELECT name FROM sqlite_master")
    print(f"expected: tables=[('samples',)]\nactual:   {tables=}")
    return tables != [("samples",)]


run_scenario(run_test, timeout=120)
