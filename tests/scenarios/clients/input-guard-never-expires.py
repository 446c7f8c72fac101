"""After a fence has lost one `touch`, every file that its ended session had read refuses changes, without a time limit.

Usage: SCRIPT LOGMERGE_BINARY [--control]
The loss has been reported by syncfs, and the documented minute of the mount's guard has passed. Each retry of `make` then gets
one file further, and only after another minute. With --control the job reads no file. Takes 75 s.
"""

import os
import signal
import time

from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import require, run_shell

MAKEFILE = "all: a b c\na b c: source\n\tcat source > $@\n"


def run_test(binary, directory, is_control):
    cluster = start_small_cluster(binary, directory, 2, settings=["commit_interval=1h", "lease=3s"])
    local, remote = cluster.mounts
    (remote / "Makefile").write_text(MAKEFILE)
    require(
        run_shell(f"cd {remote} && echo 1 > source && make && sync -f .")[0] == 0, "the first build failed"
    )
    # Each run_shell has its own session, as a cron job or a login has.
    search = "" if is_control else "grep -r text .;"
    require(run_shell(f"cd {local}; {search} touch stamp")[0] == 0, "the job failed")
    cluster.signal_node("mount-0", signal.SIGSTOP)
    os.listdir(remote)
    cluster.signal_node("mount-0", signal.SIGCONT)
    time.sleep(1)
    require(run_shell(f"sync -f {local}")[0] != 0, "syncfs reported no loss")
    (remote / "source").write_text("2")
    require(run_shell(f"make -C {local}")[0] != 0, "the mount has no guard")
    time.sleep(62)
    require(run_shell(f"sync -f {local}")[0] == 0, "syncfs failed again")
    exit_status, output = run_shell(f"make -C {local}")
    print(f"expected: make succeeds a minute after its first failure\nactual:   {exit_status=}\n{output}")
    return exit_status != 0


run_scenario(run_test, timeout=120)
