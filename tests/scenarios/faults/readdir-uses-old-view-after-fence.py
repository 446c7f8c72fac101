"""After a fence, a directory stream continues from a view that lacks synced changes made before `opendir`.

Usage: readdir-uses-old-view-after-fence.py LOGMERGE_BINARY [--control] [--paused-merge]
Default settings. A file that was removed before `opendir` is listed. With --paused-merge, a file that was created before
`opendir` is also missing. With --control the mount is stopped for as long, but nobody waits for it, so it is not fenced.
"""

import itertools
import os
import signal
import sys
import time

from fixture.files import write_synced_file
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.loopback_cluster import LoopbackCluster
from fixture.processes import send_signal

FILE_COUNT = 14_000
REMOVED_NAMES = {"file-13001", "file-13002", "file-13003"}


def run_test(binary, directory, is_control):
    cluster = LoopbackCluster(binary, directory)
    cluster.start_and_mount(*cluster.servers, *cluster.stores, "mount-0", "mount-1")
    local, remote = cluster.get_path("mount-0"), cluster.get_path("mount-1")
    (local / "data").mkdir()
    for index in range(FILE_COUNT):
        os.mknod(local / "data" / f"file-{index:05}")
    write_synced_file(local / "status", b"")
    remote_directory = os.open(remote / "data", os.O_RDONLY)
    os.mknod("file-04000-remote", dir_fd=remote_directory)
    os.fsync(remote_directory)
    cluster.check_command("merge", "wait")
    created_names = set()
    if "--paused-merge" in sys.argv:
        cluster.check_command("merge", "pause")
        created_names = {"file-13500-new"}

    # These changes precede opendir, so the listing must show them.
    for name in REMOVED_NAMES:
        os.unlink(local / "data" / name)
    for name in created_names:
        os.mknod(local / "data" / name)
    stream = os.scandir(local / "data")
    names = [next(stream).name]
    os.mknod("file-05000-remote", dir_fd=remote_directory)
    names += [entry.name for entry in itertools.islice(stream, 3000)]
    write_synced_file(local / "status", b"synced")  # Commits the changes.

    send_signal(cluster.processes["mount-0"].pid, signal.SIGSTOP)
    if IS_CONTROL:
        time.sleep(12)
    else:
        (remote / "status").read_bytes()  # Returns when mount-0 is fenced.
    cluster.processes["mount-0"].send_signal(signal.SIGCONT)
    time.sleep(1)
    names += [entry.name for entry in stream]

    current_names = set(os.listdir(remote / "data"))
    assert created_names <= current_names and not REMOVED_NAMES & current_names, (
        "the changes were not committed"
    )
    returned_names, missing_names = (
        sorted(REMOVED_NAMES.intersection(names)),
        sorted(created_names.difference(names)),
    )
    print("expected: returned_names=[] missing_names=[]")
    print(
        f"actual:   returned_names={returned_names} missing_names={missing_names} "
        f"fence_count={cluster.read_log('mount-0').count('rejoining under a new id')}"
    )
    return int(bool(returned_names or missing_names))


run_scenario(run_test)
