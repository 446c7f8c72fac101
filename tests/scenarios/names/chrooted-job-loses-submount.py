"""Another node's rename detaches the bind mount of a job that runs under `unshare -m` and `chroot`, on a mount by root.

Usage: SCRIPT LOGMERGE_BINARY [--control]
The job's root is a directory of the file system. It polls a file in a bind mount while another node renames that mount's parent.
With --control the job calls chdir instead of chroot.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import require

RENAME_COUNT = 20
JOB_SOURCE = """
import os, subprocess, sys, time
source, root, mode = sys.argv[1:]
subprocess.check_call(["mount", "--bind", source, root + "/run-0/reference"])
os.chdir(root)
if mode == "chroot":
    os.chroot(".")
print("ready", flush=True)
while True:
    os.path.exists("run-0/reference/genome.fa")
    time.sleep(0.005)
"""


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    local, remote = start_small_cluster(binary, directory, 2).mounts
    (local / "root/run-0/reference").mkdir(parents=True)
    source = directory / "bind-source"
    source.mkdir()
    (source / "genome.fa").write_text("ACGT")
    command = ["unshare", "-m", sys.executable, "-c", JOB_SOURCE, source, local / "root"]
    job = subprocess.Popen([*command, "chdir" if is_control else "chroot"], stdout=subprocess.PIPE)
    require(job.stdout.readline() == b"ready\n", "the job did not start")
    print(f"expected: the bind mount follows {RENAME_COUNT} renames")
    for index in range(RENAME_COUNT):
        old_name, new_name = f"run-{index % 2}", f"run-{1 - index % 2}"
        os.rename(remote / "root" / old_name, remote / "root" / new_name)
        time.sleep(0.2)
        if "bind-source" not in Path(f"/proc/{job.pid}/mountinfo").read_text():
            names = os.listdir(f"/proc/{job.pid}/cwd/{new_name}/reference")
            print(f"actual:   it is detached after rename_count={index + 1}, and the job sees {names=}")
            return True
    print("actual:   it is still mounted")
    return False


run_scenario(run_test, timeout=90)
