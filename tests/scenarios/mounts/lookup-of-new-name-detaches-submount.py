"""A mount below a renamed directory stays attached, and keeps its files.

A job resolves a directory with `realpath`. The directory is renamed, and the job then reads a file of the tmpfs that is mounted below its
new name. Another process keeps using the parent directory. The same steps must not unhash the dentry of an open file.
--control omits the `realpath`.
"""

import ctypes
import os
import signal
import time
from pathlib import Path

from fixture.cluster import is_mount_point
from fixture.files import libc, try_call
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import require, run_command, start_process

SETTLE_DELAY = 1


def poll_directory(path: Path) -> None:
    while True:
        os.stat(path)
        time.sleep(0.01)


def run_case(name: str, job_mount: Path, renaming_mount: Path, is_control: bool) -> bool:
    old_name, new_name = f"{name}.running", f"{name}.done"
    (job_mount / old_name / "scratch").mkdir(parents=True)
    run_command("mount", "-t", "tmpfs", "tmpfs", job_mount / old_name / "scratch")
    (job_mount / old_name / "scratch" / "result").write_text("data")
    time.sleep(SETTLE_DELAY)
    if not is_control:
        libc.realpath(bytes(job_mount / old_name), ctypes.create_string_buffer(4096))
    run_command("mv", renaming_mount / old_name, renaming_mount / new_name)
    time.sleep(SETTLE_DELAY)
    scratch = job_mount / new_name / "scratch"
    require(is_mount_point(scratch), "the submount did not follow the rename")
    contents = try_call((scratch / "result").read_text)
    print(f"{name}: expected: contents=data is_mounted=True")
    print(f"{name}: actual: contents={contents} is_mounted={is_mount_point(scratch)}")
    return contents != "data" or not is_mount_point(scratch)


def run_file_case(mount: Path, is_control: bool) -> bool:
    old_path, new_path = mount / "program.old", mount / "program"
    descriptor = os.open(old_path, os.O_CREAT | os.O_WRONLY)
    time.sleep(SETTLE_DELAY)
    if not is_control:
        libc.realpath(bytes(old_path), ctypes.create_string_buffer(4096))
    run_command("mv", old_path, new_path)
    time.sleep(SETTLE_DELAY)
    new_path.stat()
    actual = os.readlink(f"/proc/self/fd/{descriptor}")
    print(f"file: expected: path={new_path}\nfile: actual: path={actual}")
    return actual != str(new_path)


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    first, second = start_small_cluster(binary, directory, mount_count=2).mounts
    poller_id = start_process(poll_directory, first)
    results = [
        run_case("local-rename", first, first, is_control),
        run_case("remote-rename", first, second, is_control),
    ]
    results.append(run_file_case(first, is_control))
    os.kill(poller_id, signal.SIGKILL)
    return any(results)


run_scenario(run_test, timeout=100, uses_tmpfs=True)
