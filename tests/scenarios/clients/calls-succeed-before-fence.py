"""On a mount that commits each change, calls during a partition must fail at the fence and leave nothing cached.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--legacy-kernel]
With --control the mount is not cut off.
"""

import contextlib
import os
import signal
import subprocess
import time
from concurrent.futures import ProcessPoolExecutor

from fixture.files import get_result, write_synced_file
from fixture.isolation import KERNEL_OPTIONS, run_scenario
from fixture.network_cluster import NetworkCluster


def append_data(root):
    with open(root / "file", "ab") as file:
        file.write(b"new")


CALLS = {
    "append": append_data,
    "create": lambda root: (root / "new").write_text("new"),
    "rename": lambda root: os.rename(root / "file", root / "new"),
    "move": lambda root: os.rename(root / "directory", root / "new"),
    "link": lambda root: os.link(root / "file", root / "new"),
    "unlink": lambda root: os.unlink(root / "file"),
    "mkdir": lambda root: os.mkdir(root / "new"),
    "rmdir": lambda root: os.rmdir(root / "directory"),
    "truncate": lambda root: os.truncate(root / "file", 1),
    "chmod": lambda root: os.chmod(root / "file", 0o400),
}


def run_call(name, mount_point):
    return get_result(CALLS[name], mount_point / name)


def read_state(root):
    return {path.name: (path.stat().st_mode, path.is_file() and path.read_bytes()) for path in root.iterdir()}


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(
        binary, directory, mount_count=2, mount_options=["--no-loop-device", *KERNEL_OPTIONS]
    )
    local, remote = cluster.mount_points
    for name in [*CALLS, "killed"]:
        (local / name / "directory").mkdir(parents=True)
        write_synced_file(local / name / "file", b"old")
    initial_state = read_state(local / "killed")
    if not is_control:
        cluster.block_traffic(cluster.servers, ["mount-0"])
    process = subprocess.Popen(["mkdir", local / "killed/new"])
    # With threads, the next child process would inherit their descriptors, and wait when it closes them.
    with ProcessPoolExecutor(len(CALLS)) as executor, contextlib.ExitStack() as stack:
        stack.callback(cluster.unblock_traffic)
        results = {name: executor.submit(run_call, name, local) for name in CALLS}
        time.sleep(2)
        # A fatal signal must end the wait for a commit.
        process.send_signal(signal.SIGKILL)
        process.wait(30)
        # These reads wait for the fence.
        for name in CALLS:
            read_state(remote / name)
    has_failed = False
    print("expected: a call succeeds only if it has an effect, and both mounts agree")
    for name, result in results.items():
        state = read_state(remote / name)
        has_effect, is_consistent = state != initial_state, state == read_state(local / name)
        print(f"actual: {name}: {result.result()}, {has_effect=}, {is_consistent=}")
        has_failed |= result.result() != ("success" if has_effect else "EIO") or not is_consistent
    return has_failed


run_scenario(run_test, timeout=120)
