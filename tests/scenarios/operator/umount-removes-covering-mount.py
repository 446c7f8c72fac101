"""If `logmerge umount` succeeds, the mount has committed and is gone. Usage: SCRIPT LOGMERGE_BINARY [--control]

A tmpfs is mounted over the mount point. With --control it is not.
"""

import subprocess

from fixture.isolation import IS_CONTROL, run_scenario
from fixture.loopback_cluster import LoopbackCluster


def main(binary, directory, is_control):
    cluster = LoopbackCluster(binary, directory, settings=["lease=2s", "commit_interval=1min"])
    cluster.start_and_mount(*cluster.servers, *cluster.stores, "mount-0")
    mount_point = cluster.get_path("mount-0")
    cluster.wait_for_health()
    (mount_point / "file").write_text("contents")
    if not IS_CONTROL:
        subprocess.check_call(["mount", "-t", "tmpfs", "tmpfs", mount_point])
    code, output = cluster.run_admin("umount", mount_point, "--timeout", "3s")
    is_mounted = cluster.is_mounted("mount-0")
    cluster.kill_nodes(["mount-0"])
    cluster.start_and_mount("mount-1")
    is_committed = (directory / "mount-1/file").exists()
    print("expected: a failure, or is_mounted=False, is_committed=True")
    print(
        f"actual: exit_code={code}, output={output!r}, is_mounted={is_mounted}, is_committed={is_committed}"
    )
    return int(code == 0 and (is_mounted or not is_committed))


run_scenario(main)
