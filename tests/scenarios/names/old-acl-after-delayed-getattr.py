"""A user opens a file 2 s after another node has removed that user from its ACL, because one GETATTR was delayed.

Usage: old-acl-after-delayed-getattr.py LOGMERGE_BINARY [--control]
Needs strace, which pauses the mount's thread that has just read the GETATTR, as a busy core would. The pause ends 2 s after
the change. With --control it ends after 0.4 s.
"""

import ctypes
import mmap
import os
import struct
import subprocess
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, start_process, wait_until

ATTEMPT_COUNT, NOBODY_ID, ACL_NAME = 20, 65534, "system.posix_acl_access"
AT_EMPTY_PATH, AT_STATX_FORCE_SYNC, STATX_BASIC_STATS = 0x1000, 0x2000, 0x7FF
PR_SET_DUMPABLE = 4
flags = mmap.mmap(-1, 3)
IS_STALLED, IS_OPENED, MUST_STOP = range(3)


def encode_acl(user_permissions: int) -> bytes:
    entries = [(1, 6, -1), (2, user_permissions, NOBODY_ID), (4, 0, -1), (16, 4, -1), (32, 0, -1)]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)


def stat_and_open(descriptor: int) -> None:
    os.setuid(NOBODY_ID)
    # This keeps /proc/self/fd accessible.
    ctypes.CDLL(None).prctl(PR_SET_DUMPABLE, 1)
    statx, buffer = ctypes.CDLL(None).statx, ctypes.create_string_buffer(256)
    while not flags[MUST_STOP]:
        flags[IS_STALLED] = 1
        statx(descriptor, b"", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, buffer)
        flags[IS_STALLED] = 0
        time.sleep(0 if flags[MUST_STOP] else 0.01)
    try:
        with open(f"/proc/self/fd/{descriptor}", "rb") as file:
            flags[IS_OPENED] = file.read() == b"secret"
    except PermissionError:
        pass


def is_stalled() -> bool:
    return wait_until(lambda: not flags[IS_STALLED], 0.1, 0.001) is None


def list_reading_threads(process_id: int) -> list[str]:
    return [
        path.parent.name
        for path in Path(f"/proc/{process_id}/task").glob("*/wchan")
        if "fuse_dev" in path.read_text()
    ]


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2)
    completed_count = 0
    for attempt in range(ATTEMPT_COUNT):
        local_path, remote_path = (cluster.get_mount_point(index) / f"file-{attempt}" for index in range(2))
        remote_path.write_text("secret")
        os.setxattr(remote_path, ACL_NAME, encode_acl(4))
        descriptor, flags[:] = os.open(local_path, os.O_PATH), bytes(3)
        time.sleep(0.2)
        thread_ids = list_reading_threads(cluster.processes["mount-0"].pid)
        require(bool(thread_ids), "no thread reads /dev/fuse")
        tracer = subprocess.Popen(
            [
                "strace",
                "-p",
                thread_ids[attempt % len(thread_ids)],
                "-e",
                "trace=read",
                "-e",
                f"inject=read:delay_exit={1000 if is_control else 2600}ms:when=1",
            ],
            stderr=subprocess.DEVNULL,
        )
        time.sleep(0.3)
        process_id = start_process(stat_and_open, descriptor)
        has_stall = wait_until(is_stalled, 1, 0.001) is not None
        flags[MUST_STOP] = 1
        if has_stall:
            # The kernel has forgotten the ACL for the GETATTR, and caches it again here.
            os.getxattr(f"/proc/self/fd/{descriptor}", ACL_NAME)
            time.sleep(0.4)
            os.setxattr(remote_path, ACL_NAME, encode_acl(0))
            has_stall, change_time = flags[IS_STALLED], time.monotonic()
        while has_stall and flags[IS_STALLED]:
            # This keeps the inode's lock here, so that the delayed GETATTR does not wait for it and gets a TTL.
            os.listxattr(f"/proc/self/fd/{descriptor}")
            time.sleep(0.02)
        os.waitpid(process_id, 0)
        tracer.terminate()
        tracer.wait()
        completed_count += bool(has_stall)
        if has_stall and flags[IS_OPENED]:
            break
    require(completed_count > 0, "no GETATTR was delayed past the change")
    is_wrong = bool(has_stall and flags[IS_OPENED])
    print("expected: an open that starts after the remote setxattr has returned fails with EACCES")
    print(
        "actual:   "
        + (
            f"it succeeded {time.monotonic() - change_time:.1f} s later, and read the contents"
            if is_wrong
            else "EACCES"
        )
        + f" (attempt_count={completed_count})"
    )
    return is_wrong


run_scenario(run_test)
