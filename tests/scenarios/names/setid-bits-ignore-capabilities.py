"""fallocate ignores a user's CAP_FSETID, and a non-owner's chown(-1, -1) of a set-id file succeeds.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--legacy-kernel]
With --control the files have no set-id bit. The host's file system gives the expected results.
"""

import itertools
import os

from fixture.files import write_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_cluster
from fixture.processes import run_shell

COMMANDS = [
    "fallocate --length 8192 file",
    "fallocate --punch-hole --length 1 file",
    "chown '' file",
]
CREDENTIAL_OPTIONS = ["", "--inh-caps +fsetid --ambient-caps +fsetid"]


def run_commands(root, modes):
    os.chdir(root)
    results = []
    for mode, options, command in itertools.product(modes, CREDENTIAL_OPTIONS, COMMANDS):
        write_file("file", b"data")
        os.chmod("file", mode)
        exit_status = run_shell(f"setpriv --reuid 47001 --regid 47001 --clear-groups {options} {command}")[0]
        results.append((exit_status, f"{os.stat('file').st_mode & 0o7777:o}"))
    return results


def run_test(binary, directory, is_control):
    [root] = start_cluster(directory, 1)
    modes = [0o777] if is_control else [0o4777, 0o2777, 0o4755]
    expected, actual = run_commands(directory, modes), run_commands(root, modes)
    print(f"expected: {expected}\nactual:   {actual}")
    return expected != actual


run_scenario(run_test, timeout=90)
