"""After a library client has rejoined from a fence, another node's unlink deletes a file that it has open.

Usage: library-open-file-deleted-after-rejoin.py LOGMERGE_BINARY [--control]
With --control the pause lasts 3 s, without a fence.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from fixture.isolation import get_example_path, run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, send_signal, start_process, wait_for_exit


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=1)
    path = cluster.get_mount_point(0) / "input"
    path.write_text("contents")
    holder = subprocess.Popen(
        [
            "nsenter",
            "--net=/run/netns/admin",
            get_example_path("open_file_holder"),
            cluster.config_path,
            "input",
        ],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        bufsize=1,
    )

    def call_holder(command: str) -> str:
        holder.stdin.write(command + "\n")
        return holder.stdout.readline().strip()

    require(holder.stdout.readline() == "opened\n", "the holder did not open the file")
    print("first read:", call_holder("read"))
    send_signal(holder.pid, signal.SIGSTOP)
    # The change waits for the holder's shared lock, so the leader fences the holder after 11 s.
    process_id = start_process(os.utime, path)
    time.sleep(3 if is_control else 14)
    wait_for_exit(process_id, 0 if is_control else 60)
    holder.send_signal(signal.SIGCONT)
    require(wait_for_exit(process_id, 60) == 0, "the change did not succeed")
    time.sleep(2)
    answer = call_holder("work")
    print("the holder has committed again:", answer)
    require(answer == f"fence_count={int(not is_control)}", "unexpected fence_count")
    time.sleep(20)
    path.unlink()
    answer = call_holder("read")
    print('expected: the open file stays readable after an unlink 20 s after the rejoin: Ok(b"contents")')
    print(f"actual:   {answer}")
    return answer != 'Ok(b"contents")'


run_scenario(run_test)
