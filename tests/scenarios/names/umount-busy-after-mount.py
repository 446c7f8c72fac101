"""`umount` fails with EBUSY right after the mount helper has returned, although no program uses the mount.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control each `umount` starts 0.3 s after the helper has returned. It needs packaging/ two levels above PYTHONPATH.
"""

import os
import subprocess
from pathlib import Path

import fixture
from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.processes import require, run_command, run_shell

ATTEMPT_COUNT = 120


def main(binary, directory, is_control):
    helper_path = Path(fixture.__file__).resolve().parents[3] / "packaging/mount.logmerge"
    cluster = start_servers_and_stores(binary, directory, settings=["lease=2s"])
    run_command("mount", "-t", "tmpfs", "tmpfs", "/usr/local/bin")
    os.symlink(binary, "/usr/local/bin/logmerge")
    mount_point = directory / "mount-0"
    mount_point.mkdir()
    options = f"config={cluster.config_path},log={directory}/helper.log"
    delay = "sleep 0.3" if is_control else "true"
    busy_count = 0
    for _ in range(ATTEMPT_COUNT):
        status, output = run_shell(
            f"bash {helper_path} logmerge {mount_point} -o {options} && {delay} && umount {mount_point}"
        )
        if status:
            require("target is busy" in output, output)
            busy_count += 1
            subprocess.check_call([binary, "umount", mount_point])
    print(f"expected: busy_count=0\nactual: {busy_count=} of {ATTEMPT_COUNT}")
    return busy_count > 0


run_scenario(main)
