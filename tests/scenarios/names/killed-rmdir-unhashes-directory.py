"""A process that is killed in a call without effect breaks getcwd for other processes, and detaches mounts.

Usage: SCRIPT LOGMERGE [--control] [--legacy-kernel]
The call is on a directory that is not empty, and waits for mount B, which is stopped for 0.5 s.
--control lets the call finish with ENOTEMPTY.
"""

import os
import signal
import time

from fixture.files import check_result, libc, read_file, try_call, write_file
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import get_mount_pid, start_cluster
from fixture.processes import send_signal, switch_user

USER_ID = 47001
CALLS = {
    "rmdir": lambda parent: os.rmdir(f"{parent}/data"),
    "rename over it": lambda parent: os.rename(f"{parent}/empty", f"{parent}/data"),
    "rename of it": lambda parent: os.rename(f"{parent}/data", f"{parent}/other"),
}


def main(binary, directory, is_control):
    mount_a, mount_b = start_cluster(directory)
    failures = []
    for index, (name, call) in enumerate(CALLS.items()):
        parent = f"{mount_a}/{index}"
        for path in ("empty", "other/child", "data/job", "data/scratch"):
            os.makedirs(f"{parent}/{path}")
        os.chmod(parent, 0o777)
        check_result(libc.mount(b"tmpfs", f"{parent}/data/scratch".encode(), b"tmpfs", 0, None))
        write_file(f"{parent}/data/scratch/file", b"data")
        os.chdir(f"{parent}/data")
        # Mount B takes shared locks of the names.
        for path in ("data", "other", "empty"):
            os.stat(f"{mount_b}/{index}/{path}")
            os.stat(f"{parent}/{path}")

        send_signal(get_mount_pid(directory, 1), signal.SIGSTOP)
        pid = os.fork()
        if pid == 0:
            signal.signal(signal.SIGINT, signal.SIG_DFL)
            switch_user(USER_ID)
            try_call(call, parent)
            os._exit(0)
        time.sleep(0.15)
        if not IS_CONTROL:
            os.kill(pid, signal.SIGINT)
        time.sleep(0.35)
        os.kill(get_mount_pid(directory, 1), signal.SIGCONT)
        os.waitpid(pid, 0)
        time.sleep(3)

        working_directory = try_call(os.getcwd).removeprefix(parent)
        contents = try_call(read_file, f"{parent}/data/scratch/file")
        assert os.path.isdir(f"{mount_b}/{index}/data/job")
        print(f"{name}: getcwd: {working_directory}; file in the tmpfs: {contents}")
        if (working_directory, contents) != ("/data", b"data"):
            failures.append(name)
    print("expected: getcwd gives /data and the tmpfs stays mounted, since no call has changed the directory")
    print(f"actual: not so after {failures}")
    return int(bool(failures))


run_scenario(main)
