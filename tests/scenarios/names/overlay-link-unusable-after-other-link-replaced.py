"""On overlayfs on root's mount, every call on a hard link fails with ESTALE after another link was replaced and the first name reused.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--tmpfs]
--control leaves out the rename of the other link to itself. --tmpfs has the layers on tmpfs.
"""

import os
import sys
from pathlib import Path

from fixture.files import check_result, get_result, libc, write_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import require, run_shell


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    os.chdir(directory if "--tmpfs" in sys.argv else start_small_cluster(binary, directory, 1).mounts[0])
    for name in ("lower", "upper", "work", "merged"):
        os.mkdir(name)
    check_result(
        libc.mount(b"overlay", b"merged", b"overlay", 0, b"lowerdir=lower,upperdir=upper,workdir=work")
    )
    os.chdir("merged")
    write_file("tmp"), write_file("new"), os.link("tmp", "v1"), os.link("tmp", "latest")
    require(get_result(os.symlink, "target", "v1") == "EEXIST", "symlink did not fail with EEXIST")
    os.unlink("tmp")
    if not is_control:
        os.rename("latest", "latest")
    os.rename("new", "latest")
    write_file("tmp")
    results = [run_shell(f"{command} v1") for command in ("cat", "cat", "ls", "rm")]
    print("expected: every command succeeds\nactual:", *results, sep="\n  ")
    return any(exit_status for exit_status, _ in results)


run_scenario(run_test, timeout=60, uses_tmpfs=True)
