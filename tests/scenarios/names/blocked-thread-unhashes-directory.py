"""A remote chmod breaks getcwd and detaches mounts if a thread here is blocked on an unrelated file system.

Usage: SCRIPT LOGMERGE [--control] [--legacy-kernel]
A thread looks up a directory on mount B, and then sleeps uninterruptibly on mount C, which is stopped for 3 s and
stands for any slow file system. --control leaves out the signal that makes that sleep uninterruptible.
"""

import os
import signal
import time

from fixture.files import check_result, libc, read_file, try_call, write_file
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import get_mount_pid, start_cluster
from fixture.processes import send_signal, start_child

USER_ID = 47001


def main(binary, directory, is_control):
    mount_a, mount_b, mount_c = start_cluster(directory, 3)
    os.makedirs(f"{mount_b}/data/scratch")
    check_result(libc.mount(b"tmpfs", f"{mount_b}/data/scratch".encode(), b"tmpfs", 0, None))
    write_file(f"{mount_b}/data/scratch/file", b"data")
    os.chdir(f"{mount_b}/data")
    time.sleep(2)

    def look_up_and_block():
        signal.signal(signal.SIGALRM, lambda *_: None)
        os.stat(f"{mount_b}/data")
        if not IS_CONTROL:
            signal.setitimer(signal.ITIMER_REAL, 0.002)
        os.statvfs(mount_c)

    send_signal(get_mount_pid(directory, 2), signal.SIGSTOP)
    wait_for_child = start_child(look_up_and_block, USER_ID)
    time.sleep(1)
    state = open(f"/proc/{wait_for_child.pid}/stat").read().rpartition(")")[2].split()[0]
    start_time = time.monotonic()
    os.chmod(f"{mount_a}/data", 0o775)
    print(f"thread state: {state}; chmod took {time.monotonic() - start_time:.2f} s")
    os.kill(get_mount_pid(directory, 2), signal.SIGCONT)
    wait_for_child()
    time.sleep(3)
    actual = (try_call(os.getcwd).removeprefix(mount_b), try_call(read_file, f"{mount_b}/data/scratch/file"))
    print(f"expected (getcwd, file in the tmpfs): {('/data', b'data')}\nactual: {actual}")
    return int(actual != ("/data", b"data"))


run_scenario(main)
