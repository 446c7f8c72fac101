"""On overlayfs, a truncation from a user namespace keeps a file's set-id bits.

Usage: SCRIPT LOGMERGE_BINARY [--control]
--control writes instead. The same calls run on the host's file system for the expected results.
"""

import os
from functools import partial
from pathlib import Path

from fixture.files import check_result, libc, write_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_cluster
from fixture.processes import start_child

CLONE_NEWUSER = 0x10000000


def change_file(call_name: str) -> None:
    check_result(libc.unshare(CLONE_NEWUSER))
    descriptor = os.open(call_name, os.O_WRONLY | (os.O_TRUNC if call_name == "open" else 0))
    if call_name == "write":
        os.write(descriptor, b"new")
    elif call_name != "open":
        os.truncate(descriptor if call_name == "ftruncate" else call_name, 1)


def collect_results(root: Path, is_control: bool) -> dict[str, object]:
    os.chdir(root)
    for name in ("lower", "upper", "work", "merged"):
        os.mkdir(name)
    options = b"lowerdir=lower,upperdir=upper,workdir=work"
    check_result(libc.mount(b"overlay", b"merged", b"overlay", 0, options))
    os.chdir("merged")
    modes: dict[str, object] = {}
    for call_name in ["write"] if is_control else ["truncate", "ftruncate", "open"]:
        write_file(call_name, b"data")
        os.chmod(call_name, 0o6777)
        start_child(partial(change_file, call_name), uid=1000)()
        modes[call_name] = oct(os.stat(call_name).st_mode & 0o7777)
    return modes


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    (mount_point,) = start_cluster(directory, mount_count=1)
    expected, actual = (collect_results(root, is_control) for root in (directory, Path(mount_point)))
    print(f"expected: {expected}\nactual:   {actual}")
    return actual != expected


run_scenario(run_test, timeout=60)
