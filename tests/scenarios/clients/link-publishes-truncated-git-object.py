"""After a fence, link(2) publishes a file that lost its writes. A repeated `git add` and `git commit` then exit 0 with a corrupt object.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--evict]
The mount is cut off while git writes a loose object. With --control git publishes it by rename (core.createObject=rename).
With --evict the mount replays nothing.
"""

import hashlib
import os
import signal
import subprocess
import sys
from pathlib import Path

from fixture.fences import evict_mount
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import log_message, require, run_shell, wait_until

GIT = "git -c user.name=test -c user.email=test@localhost"


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2, store_capacity="512MiB")
    local, remote = (mount_point / "repository" for mount_point in cluster.mount_points)
    contents = os.urandom(12 << 20)
    object_directory = ".git/objects/" + hashlib.sha1(b"blob %d\0" % len(contents) + contents).hexdigest()[:2]
    require(run_shell(f"git init -q {local} && mkdir {local}/{object_directory}")[0] == 0, "git init failed")
    if is_control:
        run_shell(f"git -C {local} config core.createObject rename")
    (local / "data").write_bytes(contents)
    run_shell(f"sync {local}/data")
    git = subprocess.Popen(["git", "-C", local, "add", "data"])
    # The pause only places the partition within the write of the object.
    require(wait_until(lambda: os.listdir(local / object_directory), 30, 0.001), "git wrote no object")
    git.send_signal(signal.SIGSTOP)
    [name] = os.listdir(remote / object_directory)
    require(name.startswith("tmp_obj"), "git has already finished the object")
    cluster.block_traffic(cluster.servers, ["mount-0"])
    git.send_signal(signal.SIGCONT)
    if "--evict" in sys.argv:
        evict_mount(cluster, cluster.mount_points[0])
    # This waits for the fence.
    os.stat(remote / object_directory / name)
    cluster.unblock_traffic()
    log_message(f"first git add: exit_status={git.wait(60)}")
    require(wait_until(lambda: cluster.count_fences("mount-0"), 30), "mount-0 was not fenced")
    log_message({path.name: path.stat().st_size for path in (remote / object_directory).iterdir()})
    # The job is repeated on the healthy node.
    retry = run_shell(
        f"cd {remote} && rm -f .git/index.lock && git add data && {GIT} commit -qm data && sync ."
    )
    require(retry[0] == 0, f"the retry failed ({retry=})")
    checkout = run_shell(f"git clone -q {remote} {directory}/clone")
    print(f"expected: a commit that exits 0 can be cloned\nactual:   {retry=}, {checkout=}")
    return checkout[0] != 0


run_scenario(run_test, timeout=120)
