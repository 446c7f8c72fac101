"""After a cut of 15 s and a fence, no operation is lost and no call fails, since no other node has changed an input.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  no other node waits for the mount, so it is not fenced
"""

import fcntl
import mmap
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, wait_until

CUT_SECONDS = 15


def publish_files(directory: Path, stop_event: threading.Event) -> int:
    """Writes and renames files until stop_event is set, and returns their count."""
    file_count = 0
    while not stop_event.wait(0.01):
        (directory / "temporary").write_text(str(file_count))
        (directory / "temporary").rename(directory / str(file_count))
        file_count += 1
    return file_count


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2, settings=["commit_interval=1h"])
    local, remote = cluster.mount_points
    for name in ["outputs", "old-name"]:
        (local / name).mkdir()
    unnamed = os.open(local, os.O_TMPFILE | os.O_RDWR)
    for name in ["held", "mapped", "written", "log", "locked"]:
        write_synced_file(local / name, b"old")
    written, locked = (os.open(local / name, os.O_RDWR) for name in ["written", "locked"])
    log = os.open(local / "log", os.O_WRONLY | os.O_APPEND)
    mapping = mmap.mmap(os.open(local / "mapped", os.O_RDWR), 0)
    fcntl.flock(locked, fcntl.LOCK_EX)

    (local / "old-name").rename(local / "new-name")
    for descriptor in [written, locked, unnamed, log]:
        os.write(descriptor, b"new")
    mapping[:] = b"new"
    stop_event = threading.Event()
    with ThreadPoolExecutor() as executor:
        publisher = executor.submit(publish_files, local / "outputs", stop_event)
        require(wait_until(lambda: (local / "outputs/3").exists(), 30), "no file was published")
        cluster.block_traffic(["mount-0"], cluster.servers + cluster.stores)
        end_time = time.monotonic() + CUT_SECONDS
        sync = executor.submit(os.fsync, written)
        if not is_control:
            (remote / "held").write_bytes(b"")
            with open(remote / "log", "ab") as remote_log:
                remote_log.write(b"-remote-")
            os.chdir(remote / "old-name")
        time.sleep(max(0, end_time - time.monotonic()))
        cluster.unblock_traffic()
        sync.result()
        stop_event.set()
        file_count = publisher.result()
    require(cluster.count_fences("mount-0") == int(not is_control), "unexpected number of fences")

    mapping.flush()
    for descriptor in [written, locked, unnamed, log]:
        os.write(descriptor, b"+")
        os.fsync(descriptor)
    actual = {name: (remote / name).read_bytes() for name in ["mapped", "written", "locked", "log"]}
    actual |= {"mapping": mapping[:], "unnamed": os.pread(unnamed, 9, 0)}
    expected = dict.fromkeys(["written", "locked", "unnamed"], b"new+") | dict.fromkeys(
        ["mapped", "mapping"], b"new"
    )
    expected["log"] = b"oldnew+" if is_control else b"old-remote-new+"
    outputs = {path.name: path.read_text() for path in (remote / "outputs").iterdir()}
    has_all_outputs = outputs == {str(index): str(index) for index in range(file_count)}
    has_new_path = is_control or wait_until(lambda: Path.cwd() == remote / "new-name", 30)
    print(f"expected: {expected}\nactual:   {actual}\n{file_count=}, {has_all_outputs=}, {has_new_path=}")
    return not (actual == expected and has_all_outputs and has_new_path)


run_scenario(run_test)
