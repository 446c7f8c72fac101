"""A process with 19,000 open files exits while one commit is delayed for a second. The mount is then fenced.

Usage: close-burst-fences-mount.py LOGMERGE [--control]
  --control  the process has 15,000 open files
"""

import fcntl
import os
import resource
import signal
import time

from fixture.isolation import IS_CONTROL, SETUP_FAILED, run_scenario
from fixture.local_cluster import LocalCluster
from fixture.processes import run_in_child, send_signal, start_process, wait_for_exit

FILE_COUNT = 15000 if IS_CONTROL else 19000


def main(binary, directory, is_control):
    cluster = LocalCluster(binary, directory, "--store-capacity=1GiB")
    mount_a, mount_b = cluster.mounts
    resource.setrlimit(resource.RLIMIT_NOFILE, (FILE_COUNT + 100, FILE_COUNT + 100))
    os.mkdir(f"{mount_a}/output")
    read_end, write_end = os.pipe()

    def hold_files():
        descriptors = [
            os.open(f"{mount_a}/output/{index}", os.O_CREAT | os.O_WRONLY) for index in range(FILE_COUNT)
        ]
        os.fsync(descriptors[0])
        os.write(write_end, b"1")
        time.sleep(600)

    holder_pid = start_process(hold_files)
    os.read(read_end, 1)
    # As `ls -l` does. Mount A then reports each file as open, and later each close.
    if run_in_child(lambda: [entry.stat() for entry in os.scandir(f"{mount_b}/output")] and 0, 150) != 0:
        return SETUP_FAILED

    unrelated = os.open(f"{mount_a}/unrelated", os.O_CREAT | os.O_WRONLY)
    fcntl.flock(unrelated, fcntl.LOCK_EX)
    writer = os.open(f"{mount_a}/progress", os.O_CREAT | os.O_WRONLY)
    os.fsync(writer)
    reader = os.open(f"{mount_b}/progress", os.O_WRONLY)
    for _ in range(3):
        os.write(writer, b"1")
        os.fstat(reader)

    leader_index = cluster.get_status()["leader"]
    follower_pids = [cluster.get_pid(f"server-{index}") for index in range(3) if index != leader_index]
    os.write(writer, b"2")
    for pid in follower_pids:
        send_signal(pid, signal.SIGSTOP)
    start_time = time.monotonic()
    # Makes mount A commit, with an early release that waits for that commit.
    reader_pid = start_process(lambda: os.fstat(reader) and 0)
    time.sleep(0.1)
    os.kill(holder_pid, signal.SIGKILL)
    wait_for_exit(holder_pid, 1.2)
    time.sleep(0.3)
    for pid in follower_pids:
        os.kill(pid, signal.SIGCONT)
    print(f"the fault lasted {time.monotonic() - start_time:.1f} s; the lease is 10 s")

    error, longest_seconds = None, 0
    while error is None and time.monotonic() < start_time + 25:
        call_time = time.monotonic()
        try:
            os.write(unrelated, b"x")
            time.sleep(0.1)
        except OSError as caught:
            error = caught
        longest_seconds = max(longest_seconds, time.monotonic() - call_time)
    wait_for_exit(reader_pid, 20)
    violations = cluster.find_log_lines("violated the protocol")
    print("\n".join(violations + cluster.find_log_lines("client was fenced")))
    print("expected: no protocol violation, and every write to an unrelated, locked file on mount A succeeds")
    print(
        f"actual:   {len(violations)} protocol violations; write error: {error}; longest write: {longest_seconds:.1f} s"
    )
    return bool(violations or error)


run_scenario(main)
