"""If a mount past its lease is killed together with its watchdog, calls on it hang until `umount -f`.

Usage: killed-mount-and-watchdog-hang.py LOGMERGE_BINARY [--control]
With --control only the mount process is killed. With --kill-abort-process the `fuse-abort` processes are killed first.
"""

import ctypes
import mmap
import os
import signal
import sys
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import list_children, require, run_command, send_signal, start_process, wait_until

OBSERVATION_SECONDS = 40
PR_SET_DUMPABLE = 4
flags = mmap.mmap(-1, 3)
IS_MAPPED, START_FAULT, IS_STAT_FINISHED = range(3)


def read_mapping(path: Path) -> None:
    ctypes.CDLL(None).prctl(PR_SET_DUMPABLE, 0)
    mapping = mmap.mmap(os.open(path, os.O_RDONLY), 0, prot=mmap.PROT_READ)
    mapping.madvise(mmap.MADV_RANDOM)
    flags[IS_MAPPED] = mapping[0]
    wait_until(lambda: flags[START_FAULT], 60)
    flags[IS_MAPPED] = mapping[-1]


def stat_path(path: Path) -> None:
    try:
        path.stat()
    finally:
        flags[IS_STAT_FINISHED] = 1


def list_abort_processes() -> list[int]:
    """/proc shows only this scenario's PID namespace."""
    paths = Path("/proc").glob("[0-9]*/comm")
    return [int(path.parent.name) for path in paths if path.read_text() == "fuse-abort\n"]


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2)
    path, mount_id = cluster.get_mount_point(0) / "file", cluster.processes["mount-0"].pid
    (cluster.get_mount_point(1) / "file").write_bytes(b"x" * (8 << 20))
    time.sleep(3)
    start_process(read_mapping, path)
    require(wait_until(lambda: flags[IS_MAPPED], 30), "the file was not mapped")
    watchdog_ids = list_children(mount_id)
    send_signal(mount_id, signal.SIGSTOP)
    time.sleep(0.3)
    flags[START_FAULT] = 1
    time.sleep(12)
    auxiliary_ids = [*(list_abort_processes() if "--kill-abort-process" in sys.argv else []), *watchdog_ids]
    for process_id in [*([] if is_control else auxiliary_ids), mount_id]:
        os.kill(process_id, signal.SIGKILL)
    time.sleep(1)
    start_process(stat_path, path)
    duration = wait_until(lambda: flags[IS_STAT_FINISHED], OBSERVATION_SECONDS)
    outcome = f"it failed after {duration} s"
    if duration is None:
        channels = {
            path.read_text()
            for process_id in watchdog_ids
            for path in Path(f"/proc/{process_id}/task").glob("*/wchan")
        }
        run_command("umount", "-c", "-i", "-f", path.parent, check=False)
        outcome = (
            f"it was still blocked after {OBSERVATION_SECONDS} s (wchan of the watchdog: {channels}), and returned "
            f"{wait_until(lambda: flags[IS_STAT_FINISHED], 10)} s after umount -f"
        )
    print("expected: stat fails at once with ENOTCONN")
    print(f"actual:   {outcome}")
    return duration is None


run_scenario(run_test)
