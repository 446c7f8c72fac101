"""Once an overlay is mounted again with a cold cache, each file that it had copied up works for one call and then fails with ESTALE.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--same-node]
The overlay has index=on, and its lower layer is on logmerge.
The second overlay mount is on another node, or with --same-node on the first after a remount of logmerge.
--control looks the lower file up first, so that the kernel has a connected dentry of it.
With --link the lower file has two links.
"""

import os
import sys
from pathlib import Path

from fixture.files import write_file
from fixture.isolation import run_scenario
from fixture.local_cluster import LocalCluster
from fixture.processes import run_command, run_shell


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = LocalCluster(binary, directory, "--workers=1", "--store-capacity=1GiB", mount_count=2)
    root, merged = cluster.mounts[0], directory / "merged"

    def get_layer(name: str) -> Path:
        return (root if name == "lower" else directory) / name

    def mount_overlay() -> None:
        options = ",".join(f"{name}dir={get_layer(name)}" for name in ("lower", "upper", "work"))
        run_command("mount", "--mkdir", "-t", "overlay", "-o", f"{options},index=on", "overlay", merged)

    for name in ("lower", "upper", "work"):
        get_layer(name).mkdir()
    write_file(get_layer("lower") / "config", b"old\n")
    if "--link" in sys.argv:
        os.link(get_layer("lower") / "config", get_layer("lower") / "link")
    mount_overlay()
    run_shell(f"echo new >> {merged}/config")
    old_number = (merged / "config").stat().st_ino
    run_command("umount", merged)
    if "--same-node" in sys.argv:
        run_command(binary, "cluster", "down", cluster.directory)
        cluster.start_nodes()
    else:
        root = cluster.mounts[1]
    if is_control:
        os.stat(get_layer("lower") / "config")
    mount_overlay()
    if "--inode-number" in sys.argv:
        new_number = (merged / "config").stat().st_ino
        print(f"expected: st_ino={old_number}\nactual:   st_ino={new_number}")
        return new_number != old_number
    results = [run_shell(f"cd {merged} && {command} config") for command in ("cat", "cat", "ls", "rm")]
    print("expected: every command succeeds\nactual:", *results, sep="\n  ")
    return any(exit_status for exit_status, _ in results)


run_scenario(run_test, timeout=60, uses_tmpfs=True)
