"""A mount that cannot create a thread for a while keeps running, and its mapping shows no old data.

The mount and its children are in a pids cgroup, as under systemd's TasksMax. The limit is reached, another node overwrites a
mapped file, and the limit is lifted.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--kill]
  --control  the cgroup has no limit
  --kill     the mount is killed first, and the limit stays, so only the watchdog can drop the page
"""

import mmap
import os
import signal
import sys
import time
from pathlib import Path

from fixture.cgroups import create_pids_cgroup, limit_threads
from fixture.files import try_call, write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import start_process, wait_for_exit

# Tokio's idle blocking threads exit after 10 s.
IDLE_DELAY = 12
IS_KILLED = "--kill" in sys.argv


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_small_cluster(binary, directory, mount_count=2)
    first, second = cluster.mounts
    write_synced_file(first / "file", b"o" * 8192)
    mapping = mmap.mmap(os.open(first / "file", os.O_RDONLY), 8192, prot=mmap.PROT_READ)
    assert mapping[0] == ord("o")
    time.sleep(IDLE_DELAY)

    def read_mapping() -> str | int | None:
        """Returns the first byte, or a negative signal number."""
        exit_status = wait_for_exit(start_process(lambda: mapping[0]), 20)
        return chr(exit_status) if exit_status and exit_status > 0 else exit_status

    mount_id = cluster.get_pid("mount-0")
    with limit_threads(cgroup, mount_id, is_enforced=not is_control):
        if IS_KILLED:
            os.kill(mount_id, signal.SIGKILL)
        descriptor = os.open(second / "file", os.O_WRONLY)
        os.pwrite(descriptor, b"n" * 8192, 0)
        os.fsync(descriptor)
        if IS_KILLED:
            mapped = read_mapping()
            print(f"expected: mapped={-signal.SIGBUS}\nactual:   {mapped=}")
            return mapped != -signal.SIGBUS
    time.sleep(5)
    actual = (read_mapping(), try_call(os.listdir, first), cluster.list_dead_nodes())
    print(*cluster.find_log_lines("panicked", "can't spawn", node="mount-0"), sep="\n")
    print(f"expected: (mapped, names, dead_nodes)={('n', ['file'], [])}\nactual:   {actual}")
    return actual != ("n", ["file"], [])


with create_pids_cgroup() as cgroup:
    run_scenario(run_test, timeout=90, uses_tmpfs=True)
