"""Once a mount that cannot read a caller's kernel stack has had an upper layer, open_by_handle_at of any uncached file fails.

Usage: SCRIPT LOGMERGE_BINARY [--control]
The mount lacks CAP_SYS_PTRACE. With --control no overlay is mounted.
"""

import ctypes
import os
import subprocess
import sys

from fixture.cluster import is_mount_point
from fixture.files import check_result, libc, try_call, write_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import require, run_command, wait_until


def read_by_handle(root, handle):
    descriptor = libc.open_by_handle_at(os.open(root, os.O_RDONLY), handle, os.O_RDONLY)
    check_result(descriptor)
    return os.read(descriptor, 100)


def run_test(binary, directory, is_control):
    cluster = start_small_cluster(binary, directory, 1)
    remote, local = cluster.mounts[0], directory / "local"
    local.mkdir()
    prefix = ["setpriv", "--bounding-set=-sys_ptrace"]
    subprocess.Popen(
        [*prefix, binary, "mount", "--config", cluster.config_path, local], stderr=subprocess.DEVNULL
    )
    require(wait_until(lambda: is_mount_point(local), 30), "the mount did not appear")
    write_file(remote / "file", b"data")
    handle = ctypes.create_string_buffer((128).to_bytes(4, sys.byteorder), 136)
    check_result(
        libc.name_to_handle_at(-100, bytes(remote / "file"), handle, ctypes.byref(ctypes.c_int()), 0)
    )
    for name in ("lower", "upper", "work", "merged"):
        (local / name).mkdir()
    if not is_control:
        options = ",".join(f"{name}dir={local / name}" for name in ("lower", "upper", "work"))
        run_command("mount", "-t", "overlay", "-o", options, "overlay", local / "merged")
        run_command("umount", local / "merged")
    actual = try_call(read_by_handle, local, handle)
    print(f"expected: b'data'\nactual:   {actual}")
    return actual != b"data"


run_scenario(run_test, timeout=60, uses_tmpfs=True)
