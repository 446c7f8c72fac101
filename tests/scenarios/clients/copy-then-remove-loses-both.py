"""`cp a b && rm a` exits 0 across a fence, and afterward neither file exists.

Usage: copy-then-remove-loses-both.py LOGMERGE_BINARY [--control] [--evict]
Mount 0 is cut off until it is fenced. With --control the partition ends after 3 s, before the fence.
With --evict it replays nothing.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

from fixture.fences import evict_mount
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import log_message, require, wait_until


def sync_path(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    os.fsync(descriptor)
    os.close(descriptor)


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2, settings=["commit_interval=1h"])
    local, remote = cluster.get_mount_point(0), cluster.get_mount_point(1)
    (remote / "input").mkdir()
    (remote / "input/a").write_text("the only copy")
    sync_path(remote / "input/a")
    (local / "output").mkdir()
    # Mount 0 now has the locks that `cp` needs, but not those that `rm` needs.
    subprocess.check_call(
        "cp input/a output/first && sync output/first && cat input/a > /dev/null", shell=True, cwd=local
    )
    marker = directory / "copied"
    # `cp` precedes the partition, during whose slow start the mount could release its idle locks.
    script = f"cp input/a output/b && touch {marker} && read line && rm input/a"
    shell = subprocess.Popen(script, shell=True, cwd=local, stdin=subprocess.PIPE, bufsize=0)
    require(wait_until(marker.exists, 30), "cp did not finish")
    cluster.block_traffic(["mount-0"], cluster.servers + cluster.stores)
    shell.stdin.write(b"\n")
    if is_control:
        time.sleep(3)
    else:
        if "--evict" in sys.argv:
            evict_mount(cluster, local)
        log_message(f"mount 1 lists output after the fence: {os.listdir(remote / 'output')}")
    cluster.unblock_traffic()
    exit_status = shell.wait(90)
    names = [name for name in ("input/a", "output/b") if (remote / name).exists()]
    print("expected: the command fails, or one of input/a and output/b exists")
    print(
        f"actual:   exit_status={exit_status} existing_files={names} fence_count={cluster.count_fences('mount-0')}"
    )
    return not names


run_scenario(run_test)
