"""Before Linux 6.18, the status query of `losetup` and `mount -o loop` waits for a stopped mount process.

Usage: SCRIPT LOGMERGE_BINARY [--control]
The mount is given an old kernel version. With --control it keeps running.
"""

import os
import signal
import stat

from fixture.files import libc
from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.processes import require, run_command, run_shell

UNAME26, LOOP_GET_STATUS64, STATUS_BYTES = 0x20000, 0x4C05, 232


def run_test(binary, directory, is_control):
    require(libc.personality(UNAME26) != -1, "personality failed")
    cluster = start_servers_and_stores(binary, directory)
    mount_point, device_path = cluster.start_mount(0), directory / "device"
    run_command("sync", "--file-system", mount_point)
    os.mknod(device_path, stat.S_IFBLK | 0o600, os.stat(mount_point).st_dev)
    if not is_control:
        cluster.signal_nodes([mount_point.name], signal.SIGSTOP)
    program = f"import fcntl; fcntl.ioctl(0, {LOOP_GET_STATUS64}, bytes({STATUS_BYTES}))"
    exit_status, _ = run_shell(f"python3 -c '{program}' < {device_path}", 30)
    cluster.signal_nodes([mount_point.name], signal.SIGCONT)
    print(f"expected: exit_status=0\nactual:   {exit_status=}")
    return exit_status != 0


run_scenario(run_test, timeout=90, uses_tmpfs=True)
