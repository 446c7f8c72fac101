"""One uid's lost file lock leaves the modified pages of another uid's mapping intact.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  nobody takes the lock
"""

import fcntl
import mmap
import os
import subprocess
from pathlib import Path

from fixture.files import read_file, try_call, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, start_child, wait_until


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2, settings=["lease=2s", "commit_interval=60s"])
    local, remote = cluster.mount_points
    os.umask(0)
    for name in ("lock", "output"):
        write_synced_file(local / name, bytes(4096))
    holder = subprocess.Popen(
        ["flock", local / "lock", "sh", "-c", "echo; read line"],
        user=1001,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )
    holder.stdout.readline()
    (stored_reader, stored_writer), (rejoined_reader, rejoined_writer) = os.pipe(), os.pipe()

    def store_output() -> object:
        mapping = mmap.mmap(os.open(local / "output", os.O_RDWR), 4096)
        mapping[:4] = b"data"
        os.write(stored_writer, b"x")
        os.read(rejoined_reader, 1)
        return try_call(mapping.flush)

    get_msync_result = start_child(store_output, uid=1000)
    os.read(stored_reader, 1)
    cluster.block_traffic(["mount-0"], cluster.servers + cluster.stores)
    read_file(remote / "output")
    if not is_control:
        with open(remote / "lock") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
    cluster.unblock_traffic()
    require(wait_until(lambda: "replay finished" in cluster.read_log("mount-0"), 60), "no replay")
    os.write(rejoined_writer, b"x")
    actual = (get_msync_result(), read_file(remote / "output")[:4])
    print(f"expected: {('ok', b'data')}\nactual:   {actual}")
    return actual != ("ok", b"data")


run_scenario(run_test)
