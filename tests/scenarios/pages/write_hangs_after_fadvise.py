"""After posix_fadvise(POSIX_FADV_WILLNEED) on a write-only descriptor, the mount process spins and a write never returns.

Usage: write_hangs_after_fadvise.py LOGMERGE [--control] [--legacy-kernel]
  --control  no posix_fadvise call
"""

import os
import subprocess
import sys
import time
from pathlib import Path

from fixture.files import write_synced_file
from fixture.isolation import KERNEL_OPTIONS, run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import wait_until

TIMEOUT = 45
WRITER = """import os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY)
if "--control" not in sys.argv:
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_WILLNEED)
os.write(descriptor, b"new")
"""


def get_cpu_seconds(process_id):
    fields = Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def test_fadvise(binary, directory, is_control):
    cluster = NetworkCluster(
        binary, directory, store_capacity="2GiB", mount_count=1, mount_options=KERNEL_OPTIONS
    )
    mounts = cluster.mount_points
    write_synced_file(mounts[0] / "file", bytes(65536))
    mount_id, start_time = cluster.processes["mount-0"].pid, time.monotonic()
    start_seconds = get_cpu_seconds(mount_id)
    writer = subprocess.Popen([sys.executable, "-c", WRITER, mounts[0] / "file", *sys.argv[2:]])
    has_exited = wait_until(lambda: writer.poll() is not None, TIMEOUT)
    print("expected: the writer exits with 0")
    if has_exited:
        print(f"actual: it exited with {writer.returncode}")
        return writer.returncode != 0
    busy_cores = (get_cpu_seconds(mount_id) - start_seconds) / (time.monotonic() - start_time)
    wait_channel = Path(f"/proc/{writer.pid}/wchan").read_text()
    writer.kill()
    is_killed = wait_until(lambda: writer.poll() is not None, 10)
    print(
        f"actual: blocked for {TIMEOUT} s in {wait_channel}; ended_by_sigkill={is_killed}; mount_busy_cores={busy_cores:.1f}"
    )
    return True


run_scenario(test_fadvise, uses_tmpfs=True)
