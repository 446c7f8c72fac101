"""After a fence, Python's shutil.move publishes a truncated output, the job removes its synced input, and it exits 0.

Usage: SCRIPT LOGMERGE_BINARY [--control]
shutil.move answers any error of rename with a copy and an unlink. With --control the job calls os.rename.
"""

import signal
import subprocess
import sys
from pathlib import Path

from fixture.fences import evict_mount
from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import require

CONTENTS = b"acgt" * 25000
JOB_SOURCE = """
import os, shutil, sys, time
contents = open("input", "rb").read().upper()
with open("output.tmp", "wb", buffering=0) as file:
    file.write(contents[:1000])
    # This exceeds commit_interval.
    time.sleep(3)
    file.write(contents[1000:])
print("closed", flush=True)
input()
(os.rename if sys.argv[1] == "rename" else shutil.move)("output.tmp", "output")
os.remove("input")
"""


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_small_cluster(binary, directory, 2)
    local, remote = cluster.mounts
    write_synced_file(remote / "input", CONTENTS)
    command = [sys.executable, "-I", "-c", JOB_SOURCE, "rename" if is_control else "move"]
    job = subprocess.Popen(command, cwd=local, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    require(job.stdout.readline() == b"closed\n", "the job did not write its output")
    cluster.signal_node("mount-0", signal.SIGSTOP)
    evict_mount(cluster, local)
    require((remote / "output.tmp").stat().st_size < len(CONTENTS), "the fence lost no write")
    cluster.signal_node("mount-0", signal.SIGCONT)
    job.communicate(b"\n", timeout=60)
    sizes = {path.name: path.stat().st_size for path in remote.iterdir()}
    print(f"expected: the input remains, or the output has {len(CONTENTS)} bytes")
    print(f"actual:   exit_status={job.returncode}, {sizes=}")
    print("logmerge umount:", subprocess.run([binary, "umount", local]).returncode)
    return "input" not in sizes and sizes.get("output") != len(CONTENTS)


run_scenario(run_test, timeout=90)
