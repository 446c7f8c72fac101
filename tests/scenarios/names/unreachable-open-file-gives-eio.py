"""After another node's chmod, open and read of an open file must succeed, although only a user may search the mount's root.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control every user may search it.
"""

import os
from pathlib import Path

from fixture.files import read_file, try_call, write_file
from fixture.isolation import run_scenario
from fixture.local_cluster import LocalCluster
from fixture.processes import start_child

CONTENTS = b"data"
UID = 47001


def read_after_chmod(local: Path, remote: Path) -> dict[str, object]:
    write_file(remote, CONTENTS)
    descriptor = os.open(local, os.O_RDONLY)
    os.chmod(remote, 0o600)
    return {"read": try_call(os.read, descriptor, 100), "open": try_call(read_file, local)}


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    local, remote = LocalCluster(binary, directory, "--workers=1", "--store-capacity=1GiB").mounts
    os.chown(remote, UID, UID)
    os.chmod(remote, 0o755 if is_control else 0o700)
    results = start_child(lambda: read_after_chmod(local / "file", remote / "file"), UID)()
    print(f"expected: {CONTENTS} from each call\nactual:   {results}")
    return any(result != CONTENTS for result in results.values())


run_scenario(run_test, timeout=50)
