"""After a fence has lost its copies, one `mv` between two bind mounts still deletes empty directories, FIFOs and hard links.

Usage: SCRIPT LOGMERGE_BINARY [--control]
The same as clients/mv-removes-sources-of-lost-copies, with such entries. With --control the job runs `cp -a && rm -r`.
"""

import os
import subprocess
from pathlib import Path

from fixture.fences import evict_first_mount
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import require, run_command

FILE_COUNT = 200


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_small_cluster(binary, directory, 2, settings=["commit_interval=1h"])
    local, remote = cluster.mounts
    (remote / "work/run").mkdir(parents=True)
    (remote / "results").mkdir()
    names = {f"sample-{index:0200}" for index in range(FILE_COUNT)}
    for name in names:
        (remote / "work/run" / name).write_text(name)
    for index in range(10):
        (remote / f"work/run/z-directory-{index}").mkdir()
        os.mkfifo(remote / f"work/run/z-fifo-{index}")
        (remote / f"work/run/z-file-{index}").write_text("data")
        os.link(remote / f"work/run/z-file-{index}", remote / f"work/run/z-link-{index}")
    names = set(os.listdir(remote / "work/run"))
    run_command("sync", remote / "work/run")
    command = "cp -a work/run results/ && rm -rv work/run" if is_control else "mv -v work/run results/"
    setup = "".join(f"mount --mkdir --bind {local / name} {name} && " for name in ("work", "results"))
    command = ["unshare", "--mount", "sh", "-c", setup + command]
    job = subprocess.Popen(
        command, cwd=directory, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, pipesize=4096, bufsize=0
    )
    # The full pipe stops the job soon after its first removal.
    require(any(line.startswith(b"removed") for line in job.stdout), "the removal did not start")
    evict_first_mount(cluster)
    error_count = job.communicate(timeout=60)[0].count(b"Input/output error")
    lost_names = names - {path.name for path in remote.glob("*/run/*")}
    lost_count = len(lost_names)
    print("expected: each synced name is in work or results")
    print(
        f"actual:   {lost_count=}, kinds={sorted({name.rsplit('-', 1)[0] for name in lost_names})}, {error_count=}"
    )
    require(lost_count > 0 or error_count > 0, "the job ended before the pause")
    return lost_count > 0


run_scenario(run_test, timeout=120)
