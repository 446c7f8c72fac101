"""In a rootless container whose overlayfs upper directory is on a mount, a user cannot change its own files.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the container's root, who has mounted the overlay, makes the same calls.
"""

import os
import signal
from pathlib import Path

from fixture.files import check_result, get_result, libc, write_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_cluster
from fixture.processes import start_child, switch_user

CLONE_NEWNS, CLONE_NEWUSER = 0x20000, 0x10000000
FIRST_HOST_ID, CONTAINER_UID = 100_000, 1000


def run_container(root: Path, uid: int) -> dict[str, str]:
    check_result(libc.unshare(CLONE_NEWUSER | CLONE_NEWNS))
    os.kill(os.getpid(), signal.SIGSTOP)
    switch_user(0)
    os.chdir(root)
    options = b"lowerdir=lower,upperdir=upper,workdir=work,userxattr"
    check_result(libc.mount(b"overlay", b"merged", b"overlay", 0, options))
    os.chdir("merged/home")
    switch_user(uid)
    return {
        "create": get_result(write_file, "new", b"data"),
        "chmod": get_result(os.chmod, "new", 0o755),
        "utime": get_result(os.utime, "new", (1, 1)),
        "touch": get_result(os.utime, "new"),
        "copy-up": get_result(write_file, "existing", b"data"),
    }


def collect_results(root: Path, uid: int) -> dict[str, str]:
    for name in (".", "lower", "upper", "work", "merged", "lower/home", "upper/home"):
        (root / name).mkdir()
        owner = FIRST_HOST_ID + (uid if name.endswith("home") else 0)
        os.chown(root / name, owner, owner)
    write_file(root / "lower/home/existing", b"old")
    os.chown(root / "lower/home/existing", FIRST_HOST_ID + uid, FIRST_HOST_ID + uid)
    wait_for_results = start_child(lambda: run_container(root, uid))
    os.waitpid(wait_for_results.pid, os.WUNTRACED)
    for name in ("uid_map", "gid_map"):
        Path(f"/proc/{wait_for_results.pid}/{name}").write_text(f"0 {FIRST_HOST_ID} 65536")
    os.kill(wait_for_results.pid, signal.SIGCONT)
    return wait_for_results()


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    (mount_point,) = start_cluster(directory, mount_count=1)
    uid = 0 if is_control else CONTAINER_UID
    expected = collect_results(directory / "reference", uid)
    actual = collect_results(Path(mount_point) / "container", uid)
    print(f"expected: {expected}")
    print(f"actual:   {actual}")
    return actual != expected


run_scenario(run_test, timeout=60)
