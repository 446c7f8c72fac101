"""While the disk of /var/tmp does not answer, listings of a large directory do not block the mount's other calls.

A FUSE connection without a server stands in for that disk, in the scenario's own mount namespace.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  /var/tmp is blocked too, but the listed directory has less than 1 MiB of names
"""

import os
import subprocess
import time
from pathlib import Path

from fixture.files import check_result, libc
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import run_command, wait_until

# More than the FUSE threads and runtime threads of any mount.
LISTING_COUNT = 12
CLUSTER_DIRECTORY = Path("/run/scenario")
MNT_DETACH = 2


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    run_command("mount", "--mkdir", "--bind", directory, CLUSTER_DIRECTORY)
    cluster = start_small_cluster(binary, CLUSTER_DIRECTORY, mount_count=2)
    first, second = cluster.mounts
    (second / "large").mkdir()
    for index in range(1000 if is_control else 12000):
        os.mknod(second / "large" / f"{index:0200}")
    (first / "unrelated").write_text("data")
    run_command("sync", "-f", second)

    device = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={device},rootmode=40777,user_id=0,group_id=0".encode()
    check_result(libc.mount(b"disk", b"/var/tmp", b"fuse", 0, options))
    listings = [
        subprocess.Popen(["ls", "-f", first / "large"], stdout=subprocess.DEVNULL)
        for _ in range(LISTING_COUNT)
    ]
    time.sleep(5)
    reader = subprocess.Popen(["cat", first / "unrelated"], stdout=subprocess.DEVNULL)
    has_returned = wait_until(lambda: reader.poll() is not None, 25) is not None
    os.close(device)
    check_result(libc.umount2(b"/var/tmp", MNT_DETACH))
    for process in [reader, *listings]:
        process.wait(60)
    print(f"expected: cat of an unrelated file returns within 25 s\nactual:   {has_returned=}")
    for mount in cluster.mounts:
        run_command(binary, "umount", mount)
    return not has_returned


run_scenario(run_test, timeout=150, uses_tmpfs=True)
