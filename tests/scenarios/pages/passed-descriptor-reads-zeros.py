"""A process that received its descriptor through a socket reads zeros if it is interrupted during an append.

Usage: passed-descriptor-reads-zeros.py LOGMERGE_BINARY [--control] [--sendfile]
Needs gcc and interrupted_reader.c. The interruption lasts a few ms, and about 20 with --sendfile. With --control the reader opens the file itself.
"""

import subprocess
import sys
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, run_command

CALL_NAME = "sendfile" if "--sendfile" in sys.argv else "pread"


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    run_command("gcc", "-O2", "-o", directory / "reader", Path(__file__).with_name("interrupted_reader.c"))
    mount_point = NetworkCluster(binary, directory, mount_count=1).get_mount_point(0)
    result = subprocess.run(
        [directory / "reader", mount_point, "open" if is_control else "socket", "60", CALL_NAME],
        stdout=subprocess.PIPE,
        text=True,
    )
    require(result.returncode in (0, 1), "the reader failed")
    print(f"expected: {CALL_NAME} returns 100 or 200 bytes of 'x'")
    print(f"actual:   {result.stdout.strip()}")
    return result.returncode == 1


run_scenario(run_test)
