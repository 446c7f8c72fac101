"""An unmount sends IN_CLOSE_WRITE for a file that never existed, with a name over NAME_MAX, to each inotify watch of the root.

Usage: SCRIPT LOGMERGE_BINARY [--control]
A read with the buffer size from inotify(7), sizeof(struct inotify_event) + NAME_MAX + 1, then fails with EINVAL and never gets IN_UNMOUNT.
--control watches a subdirectory.
"""

import os
import struct

from fixture.files import check_result, libc
from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.processes import run_command

IN_CLOSE_WRITE, EVENT_BYTES, NAME_MAX = 8, 16, 255


def run_test(binary, directory, is_control):
    mount_point = start_servers_and_stores(binary, directory).start_mount(0)
    (mount_point / "inbox").mkdir()
    descriptor, problems = libc.inotify_init1(os.O_NONBLOCK), []
    path = mount_point / "inbox" if is_control else mount_point
    check_result(libc.inotify_add_watch(descriptor, bytes(path), IN_CLOSE_WRITE))
    run_command("umount", mount_point)
    try:
        data = os.read(descriptor, EVENT_BYTES + NAME_MAX + 1)
    except OSError as error:
        problems.append(f"read failed: {error}")
        data = os.read(descriptor, 4096)
    _, mask, _, length = struct.unpack_from("iIII", data)
    if mask & IN_CLOSE_WRITE:
        name = data[EVENT_BYTES : EVENT_BYTES + length].rstrip(b"\0")
        problems.append(f"IN_CLOSE_WRITE (name={name[:8]}..., name_bytes={len(name)})")
    print(f"expected: problems=[]\nactual:   {problems=}")
    return bool(problems)


run_scenario(run_test, timeout=60)
