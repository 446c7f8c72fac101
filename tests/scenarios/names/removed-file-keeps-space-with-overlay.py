"""A mount that has ever had an overlayfs upper layer keeps the space of a removed file that another node had renamed.

Usage: SCRIPT LOGMERGE_BINARY [--control]
--control mounts no overlayfs. The file is outside the overlay, which is unmounted before the file is created.
"""

import os
import time
from pathlib import Path

from fixture.files import check_result, libc, write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster

FILE_MIB = 64


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_small_cluster(binary, directory, 2)
    local, remote = cluster.mounts

    def get_used_mib() -> int:
        cluster.check_command("merge", "wait")
        usage = os.statvfs(remote)
        return (usage.f_blocks - usage.f_bfree) * usage.f_frsize >> 20

    os.chdir(local)
    for name in ("lower", "upper", "work", "merged", "incoming", "done"):
        os.mkdir(name)
    if not is_control:
        options = b"lowerdir=lower,upperdir=upper,workdir=work"
        check_result(libc.mount(b"overlay", b"merged", b"overlay", 0, options))
        check_result(libc.umount(b"merged"))
    write_synced_file(local / "incoming/file", os.urandom(FILE_MIB << 20))
    os.rename(remote / "incoming/file", remote / "done/file")
    print(f"before the removal: used_mib={get_used_mib()}")
    os.unlink(local / "done/file")
    os.fsync(os.open(local / "done", os.O_RDONLY))
    deadline = time.monotonic() + 40
    while (used_mib := get_used_mib()) > FILE_MIB // 2 and time.monotonic() < deadline:
        time.sleep(2)
    print(f"expected: used_mib near 0\nactual:   used_mib={used_mib}")
    if used_mib > FILE_MIB // 2:
        os.path.exists(local / "incoming/file")
        time.sleep(5)
        print(f"after a lookup of the old name: used_mib={get_used_mib()}")
    return used_mib > FILE_MIB // 2


run_scenario(run_test, timeout=100)
