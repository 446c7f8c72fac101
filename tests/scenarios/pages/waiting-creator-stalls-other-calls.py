"""A thread that waits for a kernel lock, as in open(O_CREAT), stalls calls on an unrelated file for an eighth of a lease.

Usage: SCRIPT LOGMERGE_BINARY [--control]
That thread's previous call was a chmod of the file, which another node then repeats. With --control it waits in mkdir.
Calls that wait for a paused third mount hold the kernel locks.
"""

import os
import signal
import time
from pathlib import Path

from fixture.files import read_file, write_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import require, start_process, wait_until

LEASE_SECONDS = 240
MAX_SECONDS = LEASE_SECONDS / 16


def wait_for_sleep(process_id: int, function_name: str) -> None:
    """Waits until the process has function_name on its kernel stack, and has not run since the last poll."""
    stack_path, last_state = Path(f"/proc/{process_id}/stack"), None

    def is_blocked() -> bool:
        nonlocal last_state
        old_state, last_state = last_state, Path(f"/proc/{process_id}/schedstat").read_text()
        return old_state == last_state and function_name in stack_path.read_text()

    result = wait_until(is_blocked, 30)
    require(result, f"no call waits in {function_name} (stack={stack_path.read_text()})")


def is_stopped(process_id: int) -> bool:
    """The threads of a process keep running for a moment after SIGSTOP."""
    try:
        return all(
            "State:\tT" in path.read_text() for path in Path(f"/proc/{process_id}/task").glob("*/status")
        )
    except OSError:
        return False


def change_mode_and_call(path: Path, function) -> None:
    os.chmod(path, 0o600)
    function()


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_small_cluster(binary, directory, 3, settings=[f"lease={LEASE_SECONDS}s"])
    local, remote, third = cluster.mounts
    os.chdir(local)
    for name in ("locked", "searched"):
        (third / name).mkdir()
    write_synced_file(third / "output", b"abc")
    write_synced_file(local / "input", b"abc")
    locked_directory, source, output = (
        os.open("locked", 0),
        os.open("input", 0),
        os.open("output", os.O_WRONLY),
    )
    # The keys are parts of the names of kernel functions.
    calls = {
        "openat": lambda: write_file("locked/new", b""),
        "rename": lambda: os.rename("locked/source", "locked/target"),
        "fsync": lambda: os.fsync(locked_directory),
        "d_alloc_parallel": lambda: os.stat("searched/old"),
        "fallocate": lambda: os.posix_fallocate(output, 0, 9),
        "copy_file_range": lambda: os.copy_file_range(source, output, 1, 0, 0),
    }
    if is_control:
        calls = {"mkdir": lambda: os.mkdir("locked/new")}
    for name in calls:
        write_synced_file(local / name, b"abc")
    os.stat("searched")
    for name in ("locked", "searched"):
        write_synced_file(third / name / "old", b"")
    os.stat(third / "output")
    cluster.signal_node("mount-2", signal.SIGSTOP)
    require(wait_until(lambda: is_stopped(cluster.get_pid("mount-2")), 30), "the mount did not stop")
    wait_for_sleep(start_process(os.unlink, "locked/old"), "fuse_lookup")
    wait_for_sleep(start_process(os.stat, "searched/old"), "fuse_lookup")
    wait_for_sleep(start_process(os.pwrite, output, b"x", 0), "write_iter")
    for name, function in calls.items():
        wait_for_sleep(start_process(change_mode_and_call, local / name, function), name)
        start_time = time.monotonic()
        os.chmod(remote / name, 0o640)
        read_file(local / name)
        elapsed_seconds = time.monotonic() - start_time
        print(f"{name}: expected elapsed_seconds below {MAX_SECONDS}, actual {elapsed_seconds:.2f}")
        if elapsed_seconds > MAX_SECONDS:
            return True
    return False


run_scenario(run_test, timeout=150, uses_tmpfs=True)
