"""Before Linux 6.18, `syncfs` commits through the loop device. A mount that loses that device must commit and exit with an error.

Usage: SCRIPT LOGMERGE_BINARY [--control]
`setarch` selects that device on any kernel. --control sends SIGTERM instead of aborting the backing file's connection.
"""

import subprocess
from pathlib import Path

from fixture.cluster import is_mount_point
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import require, wait_until


def abort_backing_connection(process_id: int) -> None:
    """The mount process has the `abort` files of both of its connections open. Only the backing file's has the major number 0."""
    descriptors = Path(f"/proc/{process_id}/fd").iterdir()
    paths = [path for path in descriptors if path.resolve().name == "abort"]
    (path,) = [path for path in paths if int(path.resolve().parent.name) >> 20 == 0]
    path.write_text("1")


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_small_cluster(binary, directory, 1, settings=["commit_interval=1h"])
    local = directory / "local"
    local.mkdir()
    process = subprocess.Popen(["setarch", "--uname-2.6", *cluster.build_command("mount", "mount", local)])
    require(wait_until(lambda: is_mount_point(local), 60), "the mount did not appear")
    (local / "file").write_text("data")
    if is_control:
        process.terminate()
    else:
        abort_backing_connection(process.pid)
    wait_until(lambda: process.poll() is not None, 60)
    actual = (process.poll(), is_mount_point(local), (cluster.mounts[0] / "file").read_text())
    expected = (0 if is_control else 1, False, "data")
    print(f"(exit status, is mounted, contents)\nexpected: {expected}\nactual:   {actual}")
    return actual != expected


run_scenario(run_test, timeout=150)
