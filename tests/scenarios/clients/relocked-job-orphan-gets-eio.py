"""An orphan of a job that has locked the file again gets EIO, because its session's leader still has the lost descriptor.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the writer's parent stays alive.
"""

import subprocess

from fixture.fences import fence_first_mount
from fixture.files import read_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import require, run_shell, wait_until


def run_test(binary, directory, is_control):
    cluster = start_small_cluster(binary, directory, 2, settings=["lease=3s"])
    local, remote = cluster.mounts
    for name in ("lock", "output"):
        write_synced_file(remote / name, b"OLD")
    writer = f"(sleep 1; printf NEW > output; touch {directory}/done) &"
    (directory / "job").write_text(f"{writer if is_control else f'({writer});'} sleep 600")
    command = [
        "flock",
        "--close",
        "lock",
        "sh",
        "-c",
        f"echo; read line; flock --close lock sh {directory}/job",
    ]
    leader = subprocess.Popen(
        command, cwd=local, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0, start_new_session=True
    )
    leader.stdout.readline()
    fence_first_mount(cluster, lambda: run_shell(f"flock {remote}/lock true"))
    leader.stdin.write(b"\n")
    require(wait_until((directory / "done").exists, 30), "the writer did not finish")
    contents = read_file(remote / "output")
    print(f"expected: contents=b'NEW'\nactual:   {contents=}")
    return contents != b"NEW"


run_scenario(run_test, timeout=60, uses_tmpfs=True)
