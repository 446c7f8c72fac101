"""After a fence, an unrelated refused call ends the guard of `setsid -w cp a b && JOB && rm a` a minute later.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the unrelated process makes no call.
"""

import subprocess
import time
from pathlib import Path

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, run_shell, wait_until

JOB_SECONDS = 63


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    settings = ["lease=3s", "commit_interval=1h"]
    cluster = NetworkCluster(binary, directory, mount_count=2, store_capacity="256MiB", settings=settings)
    local, remote = cluster.mount_points
    write_synced_file(local / "heartbeat", b"0")
    write_synced_file(local / "a", b"the only copy")
    marker = directory / "copied"
    script = f"setsid -w cp a b && touch {marker} && read line && rm a"
    shell = subprocess.Popen(script, shell=True, cwd=local, stdin=subprocess.PIPE, start_new_session=True)
    require(wait_until(marker.exists, 30), "cp did not finish")
    cluster.block_traffic(["mount-0"], cluster.servers + cluster.stores)
    # This waits for the fence.
    has_output = (remote / "b").exists()
    cluster.unblock_traffic()
    require(wait_until(lambda: cluster.count_fences("mount-0"), 60), "mount-0 was not fenced")
    if not is_control:
        print("unrelated session:", run_shell(f"echo 1 > {local}/heartbeat"))
    time.sleep(JOB_SECONDS)
    shell.communicate(b"\n")
    has_input = (remote / "a").exists()
    print("expected: the input or the output exists")
    print(f"actual:   {has_input=}, {has_output=}, exit_status={shell.returncode}")
    return not (has_input or has_output)


run_scenario(run_test, timeout=180)
