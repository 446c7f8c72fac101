"""With default overlay options, a copied file fails with ESTALE once its lower file has gained a link outside the layer.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--tmpfs]
While no overlay is mounted, `cp -al` makes a snapshot of the lower layer. --control uses `cp -a`. --tmpfs has the layers on tmpfs.
"""

import sys

from fixture.files import write_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import run_command, run_shell


def run_test(binary, directory, is_control):
    roots = [directory] * 2 if "--tmpfs" in sys.argv else start_small_cluster(binary, directory, 2).mounts
    merged = directory / "merged"

    def mount_overlay(root):
        options = f"lowerdir={root}/lower,upperdir={directory}/upper,workdir={directory}/work"
        run_command("mount", "--mkdir", "-t", "overlay", "-o", options, "overlay", merged)

    for path in (roots[0] / "lower", directory / "upper", directory / "work"):
        path.mkdir()
    write_file(roots[0] / "lower/config", b"old\n")
    mount_overlay(roots[0])
    run_shell(f"echo new >> {merged}/config")
    run_command("umount", merged)
    run_command("cp", "-a" if is_control else "-al", roots[0] / "lower", roots[0] / "snapshot")
    mount_overlay(roots[1])
    results = [run_shell(f"cd {merged} && {command} config") for command in ("cat", "cat", "ls", "rm")]
    print("expected: every command succeeds\nactual:", *results, sep="\n  ")
    return any(exit_status for exit_status, _ in results)


run_scenario(run_test, timeout=60, uses_tmpfs=True)
