"""`getcwd` and `..` miss another node's rename on a covered mount, and after a fence.

Usage: getcwd-and-parent-are-old.py LOGMERGE_BINARY [--control]
Mount 0 is covered by a tmpfs. Mount 1 is fenced during the rename, and has the directory as an O_PATH descriptor and as
the working directory of a thread that called unshare(CLONE_FS). With --control there is no tmpfs and no fence.
"""

import ctypes
import os
import queue
import threading
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, run_command, wait_until

CLONE_FS = 0x200


def report_working_directory(path: Path, start_event: threading.Event, results: queue.Queue) -> None:
    ctypes.CDLL(None).unshare(CLONE_FS)
    os.chdir(path)
    results.put(None)
    start_event.wait()
    results.put(os.getcwd())


def read_parent_label(descriptor: int | None) -> str:
    with open(os.open("../label", os.O_RDONLY, dir_fd=descriptor)) as file:
        return file.read()


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=3)
    covered, fenced, renamer = map(cluster.get_mount_point, range(3))
    for name in ("old", "new"):
        (renamer / name).mkdir()
        (renamer / name / "label").write_text(name)
    for name in ("covered", "fenced"):
        (renamer / "old" / name).mkdir()
    answers = {}

    os.chdir(covered / "old/covered")
    if not is_control:
        run_command("mount", "-t", "tmpfs", "tmpfs", covered)
    os.rename(renamer / "old/covered", renamer / "new/covered")
    time.sleep(3)
    answers["covered, getcwd"], answers["covered, .."] = (
        Path(os.getcwd()).parent.name,
        read_parent_label(None),
    )
    os.chdir("/")
    if not is_control:
        run_command("umount", covered)

    descriptor, start_event, results = (
        os.open(fenced / "old/fenced", os.O_PATH),
        threading.Event(),
        queue.Queue(),
    )
    threading.Thread(
        target=report_working_directory, args=(fenced / "old/fenced", start_event, results)
    ).start()
    results.get()
    if not is_control:
        cluster.block_traffic(["mount-1"], cluster.servers)
    os.rename(renamer / "old/fenced", renamer / "new/fenced")
    cluster.unblock_traffic()
    require(wait_until(lambda: is_control or cluster.count_fences("mount-1"), 60), "mount-1 was not fenced")
    (fenced / "written-after-the-rejoin").touch()
    time.sleep(5)
    start_event.set()
    answers["fenced, getcwd"], answers["fenced, .."] = (
        Path(results.get(timeout=20)).parent.name,
        read_parent_label(descriptor),
    )
    print("expected: the parent is 'new' in every case")
    print(f"actual:   {answers}")
    return "old" in answers.values()


run_scenario(run_test)
