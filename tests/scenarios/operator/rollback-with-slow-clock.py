"""A second rollback to the same backup, on a server whose clock is an hour behind, leaves a running mount unusable.

Usage: rollback-with-slow-clock.py LOGMERGE_BINARY [--control]
Needs libfaketime, which moves only that server's wall clock. With --control its clock is correct.
"""

import glob
import mmap
import os
import re
import shutil
import signal
import time
from pathlib import Path

from fixture.fences import resume_mount
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, run_command, start_process, wait_until

is_written = mmap.mmap(-1, 1)


def write_file(path: Path) -> None:
    for _ in range(20):
        try:
            # A rollback refuses the uids that have written.
            resume_mount(path.parent)
            with open(path, "wb", buffering=0) as file:
                file.write(os.urandom(200_000))
                os.fsync(file.fileno())
            is_written[0] = 1
            return
        except OSError as error:
            print(f"{path.name}: {error.strerror}")
            time.sleep(1)


def roll_back(cluster: NetworkCluster, clock_offset: str) -> tuple[int, str]:
    library_paths = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    require(bool(library_paths), "libfaketime is not installed")
    variables = {
        "LD_PRELOAD": library_paths[0],
        "FAKETIME": clock_offset,
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_DISABLE_SHM": "1",
        "NO_FAKE_STAT": "1",
    }
    cluster.kill_nodes(cluster.servers)
    shutil.rmtree(cluster.directory / "server-0")
    shutil.copytree(cluster.directory / "backup", cluster.directory / "server-0")
    os.environ.update(variables)
    cluster.start_nodes(["server-0"])
    for name in variables:
        del os.environ[name]
    time.sleep(3)
    arguments = ["recover", "--lost-servers", "1,2"]
    result = cluster.run_admin(
        *arguments, "--confirm", re.search(r"--confirm (\w+)", cluster.run_admin(*arguments)[1])[1]
    )
    cluster.kill_nodes(cluster.stores)
    cluster.start_nodes(cluster.stores)
    time.sleep(5)
    return result


def is_writable(cluster: NetworkCluster, name: str) -> bool:
    is_written[0] = 0
    if wait_until(lambda: cluster.is_mounted("mount-0"), 30) is None:
        return False
    start_process(write_file, cluster.get_mount_point(0) / name)
    return wait_until(lambda: is_written[0], 30) is not None


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=1, settings=["lease=3s", "merge_interval=1h"])
    require(is_writable(cluster, "before"), "the first write failed")
    cluster.signal_nodes(cluster.servers, signal.SIGSTOP)
    run_command("cp", "-a", directory / "server-0", directory / "backup")
    cluster.signal_nodes(cluster.servers, signal.SIGCONT)
    require(roll_back(cluster, "+0")[0] == 0 and is_writable(cluster, "first"), "the first rollback failed")
    time.sleep(2)
    result = roll_back(cluster, "+0" if is_control else "-1h")
    is_usable = is_writable(cluster, "second")
    eviction_count = cluster.read_log("server-0").count("evicting a client that violated the protocol")
    print("expected: after `recover --confirm`, the mount rejoins, and a write succeeds within 30 s")
    print(f"actual:   recover exits {result[0]}; is_writable={is_usable}; eviction_count={eviction_count}")
    return not is_usable


run_scenario(run_test)
