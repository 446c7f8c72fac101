"""After a remote rename and a remote chmod below it, getcwd fails in an existing directory.

Usage: remote-chmod-unhashes-moved-directory.py BINARY [--control]. With --control the old name is not looked up.
"""

import os
import time

from fixture.files import get_result
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.loopback_cluster import start_servers_and_stores

ROUND_COUNT = 8


def main(binary, directory, is_control):
    cluster = start_servers_and_stores(binary, directory)
    local, remote = cluster.start_mount(0), cluster.start_mount(1)
    (remote / "done").mkdir()
    for index in range(ROUND_COUNT):
        (remote / f"job-{index}/a/b/c").mkdir(parents=True)
    # The names below the job then get a longer TTL than its new name.
    time.sleep(5)
    outcomes = []
    for index in range(ROUND_COUNT):
        name = f"job-{index}"
        os.chdir(local / name)
        descriptor = os.open("a/b/c", os.O_DIRECTORY)
        os.rename(remote / name, remote / "done" / name)
        time.sleep(0.2)
        os.stat("a/b/c")
        for _ in range(0 if IS_CONTROL else 2):
            (local / name).exists()
        os.chmod(remote / "done" / name / "a/b/c", 0o700)
        time.sleep(0.2)
        os.fstat(descriptor)
        time.sleep(0.2)
        outcomes.append(get_result(os.getcwd))
        os.close(descriptor)
    print(f"getcwd: expected success, actual {outcomes}")
    return int("ENOENT" in outcomes)


run_scenario(main)
