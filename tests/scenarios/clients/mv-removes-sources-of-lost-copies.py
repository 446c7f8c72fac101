"""After a fence has lost its copies, one `mv` between two bind mounts deletes their synced sources.

Usage: SCRIPT LOGMERGE_BINARY [--control]
rename fails with EXDEV, so mv copies the directory and then removes it. The bind mounts are in the job's own namespace, as in a container.
The mount is paused when the removal has started.
With --control the job runs `cp -a && rm -r`, whose second process is refused every removal.
"""

import subprocess
from pathlib import Path

from fixture.fences import evict_first_mount
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import require, run_command

FILE_COUNT = 200


def list_intact_names(directory: Path) -> set[str]:
    paths = directory.iterdir() if directory.exists() else []
    return {path.name for path in paths if path.read_text() == path.name}


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_small_cluster(binary, directory, 2, settings=["commit_interval=1h"])
    local, remote = cluster.mounts
    (remote / "work/run").mkdir(parents=True)
    (remote / "results").mkdir()
    names = {f"sample-{index:0200}" for index in range(FILE_COUNT)}
    for name in names:
        (remote / "work/run" / name).write_text(name)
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
    sources, copies = (list_intact_names(remote / name / "run") for name in ("work", "results"))
    lost_count = len(names - sources - copies)
    print(f"expected: each of {FILE_COUNT} synced files is in work or results")
    print(f"actual:   {lost_count=}, source_count={len(sources)}, copy_count={len(copies)}, {error_count=}")
    require(lost_count > 0 or error_count > 0, "the job ended before the pause")
    return lost_count > 0


run_scenario(run_test, timeout=120)
