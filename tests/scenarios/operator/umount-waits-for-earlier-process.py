"""`logmerge umount` must not wait for the process of an earlier mount at its path. Usage: SCRIPT LOGMERGE_BINARY [--control]

The earlier process still serves a bind mount, as that of a container. With --control there is no bind mount.
"""

from pathlib import Path

from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.processes import run_command


def main(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_servers_and_stores(binary, directory, settings=["lease=2s"])
    mount_point = cluster.start_mount(0)
    if not is_control:
        run_command("mount", "--mkdir", "--bind", mount_point, directory / "container")
    cluster.check_command("umount", mount_point)
    del cluster.processes["mount-0"]
    cluster.start_mount(0)
    exit_status, output = cluster.run_admin("umount", "--timeout=10s", mount_point)
    print(f"expected: exit_status=0\nactual: exit_status={exit_status} output={output!r}")
    print(f"exit status of the new mount's process: {cluster.processes['mount-0'].wait(10)}")
    return exit_status != 0


run_scenario(main)
