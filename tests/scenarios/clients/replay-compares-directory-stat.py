"""Two nodes each set a flag, test the other's, and remove their copy. One copy remains, also if a flag is the mtime of a directory.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  the flag is the mtime of a file
"""

import os
from pathlib import Path

from fixture.fences import fence_first_mount
from fixture.files import write_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import LocalCluster


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = LocalCluster(binary, directory, settings=["lease=2s", "commit_interval=60s"])
    local, remote = cluster.mounts
    os.mkdir(remote / "inbox")
    write_file(remote / "inbox" / "file")
    for name in ("copy-0", "copy-1"):
        write_synced_file(local / name, b"data")
    flag = "inbox/file" if is_control else "inbox"
    old_time = os.stat(local / flag).st_mtime_ns
    write_file(local / "my-flag")
    if os.stat(local / flag).st_mtime_ns == old_time:
        os.unlink(local / "copy-0")

    def run_other_node() -> None:
        write_file(remote / "inbox" / ("file" if is_control else "new"), b"flag")
        if not (remote / "my-flag").exists():
            os.unlink(remote / "copy-1")

    fence_first_mount(cluster, run_other_node)
    copies = sorted(path.name for path in remote.glob("copy-*"))
    print(f"expected: at least one copy\nactual:   {copies=}")
    return not copies


run_scenario(run_test)
