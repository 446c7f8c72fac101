"""`umount` of a mount that no process uses must succeed. Usage: SCRIPT LOGMERGE_BINARY [--control]

Another node changes the owner of files that the mount has read and closed. With --control it is idle.
"""

import subprocess
import time

from fixture.isolation import IS_CONTROL, run_scenario
from fixture.loopback_cluster import LoopbackCluster
from fixture.processes import run_shell

MAX_ROUND_COUNT = 60


def main(binary, directory, is_control):
    cluster = LoopbackCluster(binary, directory)
    cluster.start_and_mount(*cluster.servers, *cluster.stores, "mount-0")
    run_shell(f"cd {directory}/mount-0; mkdir $(seq 100); for name in *; do echo line > $name/file; done")
    print("expected: every unmount succeeds")
    for index in range(MAX_ROUND_COUNT):
        cluster.start_and_mount("mount-1")
        time.sleep(0.3)
        assert run_shell(f"cat {directory}/mount-1/*/file; ls -lR {directory}/mount-1")[0] == 0
        time.sleep(0.2)
        command = "true" if IS_CONTROL else f"ls | xargs -P 8 -n 12 chown -R {index + 1}"
        writer = subprocess.Popen(command, shell=True, cwd=directory / "mount-0")
        time.sleep(0.02)
        code, output = (
            run_shell(f"umount {directory}/mount-1")
            if index % 2
            else cluster.run_admin("umount", directory / "mount-1")
        )
        writer.wait()
        if code:
            print(f"actual: round={index}, exit_code={code}, {output}")
            return 1
        cluster.stop_nodes("mount-1")
    print("actual: no failure")
    return 0


run_scenario(main)
