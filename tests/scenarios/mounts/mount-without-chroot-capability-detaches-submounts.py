"""A mount with exactly the documented capabilities keeps the submounts of a container when another node renames their parent.

The container has a tmpfs with a result below a directory of the file system, and polls that result by its path.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  the mounts also have CAP_SYS_CHROOT
"""

import os
import subprocess
import sys
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.local_cluster import LocalCluster
from fixture.processes import require

CAPABILITIES = ["sys_admin", "sys_ptrace", "sys_nice", "dac_override", "dac_read_search", "mknod"]
RENAME_COUNT = 100
JOB_SOURCE = """
import os, subprocess, sys, time
os.chdir(sys.argv[1])
subprocess.check_call(["mount", "-t", "tmpfs", "job-scratch", "run-0/scratch"])
with open("run-0/scratch/result", "w") as file:
    file.write("data")
print("ready", flush=True)
while True:
    os.path.exists("run-0/scratch/result")
"""


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    bounding_set = ",".join(f"+{name}" for name in CAPABILITIES + ["sys_chroot"] * is_control)
    prefix = ["setpriv", f"--bounding-set=-all,{bounding_set}"]
    local, remote = LocalCluster(
        binary, directory, "--workers=1", "--store-capacity=1GiB", prefix=prefix
    ).mounts
    (local / "jobs/run-0/scratch").mkdir(parents=True)
    job = subprocess.Popen(
        ["unshare", "-m", sys.executable, "-c", JOB_SOURCE, local / "jobs"], stdout=subprocess.PIPE
    )
    require(job.stdout.readline() == b"ready\n", "the job did not start")
    print(f"expected: the tmpfs follows {RENAME_COUNT} renames")
    for index in range(RENAME_COUNT):
        old_name, new_name = f"run-{index % 2}", f"run-{1 - index % 2}"
        os.rename(remote / "jobs" / old_name, remote / "jobs" / new_name)
        time.sleep(0.1)
        if "job-scratch" not in Path(f"/proc/{job.pid}/mountinfo").read_text():
            names = os.listdir(f"/proc/{job.pid}/cwd/{new_name}/scratch")
            print(f"actual:   it is detached after rename_count={index + 1}, and the job sees {names=}")
            return True
    print("actual:   it is still mounted")
    return False


run_scenario(run_test, timeout=90, uses_tmpfs=True)
