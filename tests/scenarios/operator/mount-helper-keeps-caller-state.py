"""The mount helper must not keep its caller's directory or descriptors. Usage: SCRIPT LOGMERGE_BINARY [--control]

Run it in a checkout, or set MOUNT_HELPER to packaging/mount.logmerge. The helper runs under flock(1), in another
logmerge mount. With --control it runs in / and flock closes its descriptor first.
"""

import os
import subprocess
import time

from fixture.isolation import IS_CONTROL, run_scenario
from fixture.loopback_cluster import LoopbackCluster
from fixture.processes import run_shell


def main(binary, directory, is_control):
    helper_path = os.path.realpath(
        f"{os.path.dirname(__file__)}/../../../packaging/mount.logmerge", strict=True
    )
    cluster = LoopbackCluster(binary, directory)
    cluster.start_and_mount(*cluster.servers, *cluster.stores, "mount-0")
    (directory / "second").mkdir()
    subprocess.check_call(["mount", "-t", "tmpfs", "tmpfs", "/usr/local/bin"])
    os.symlink(cluster.binary, "/usr/local/bin/logmerge")
    prefix = "cd /; flock --close" if IS_CONTROL else f"cd {directory}/mount-0; flock"
    options = f"config={cluster.config_path},log={directory}/helper.log"
    result = run_shell(
        f"{prefix} {directory}/lock bash {helper_path} logmerge {directory}/second -o {options}"
    )
    assert result[0] == 0, result
    time.sleep(1)
    actual = [
        run_shell(f"flock -n {directory}/lock true"),
        cluster.run_admin("umount", directory / "mount-0"),
    ]
    run_shell(f"umount -f {directory}/second")
    print(f"expected: the lock is free, and the first mount can be unmounted\nactual: {actual}")
    return int(any(code for code, _ in actual))


run_scenario(main)
