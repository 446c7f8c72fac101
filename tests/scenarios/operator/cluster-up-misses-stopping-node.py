"""`kill PID; logmerge cluster up` must restart the node. Usage: SCRIPT LOGMERGE_BINARY [--control]

With --control, `cluster up` runs one second after the signal.
"""

import os
import sys

from fixture.isolation import IS_CONTROL, run_scenario
from fixture.processes import run_shell


def main(binary, directory, is_control):
    binary, delay_seconds = os.path.abspath(sys.argv[1]), int(IS_CONTROL)
    result = run_shell(f"{binary} cluster up {directory}/cluster --mounts 1 --workers 0")
    assert result[0] == 0, result
    for node in ["mount-0", "server-0", "server-1", "server-2"] * 3:
        code, output = run_shell(
            f"kill $(cat {directory}/cluster/{node}/pid); sleep {delay_seconds}; "
            f"{binary} cluster up {directory}/cluster --timeout 20s"
        )
        if code:
            break
    run_shell(f"{binary} cluster down {directory}/cluster", 90)
    print(f"expected: exit_code=0\nactual: exit_code={code}, {output}")
    return int(code != 0)


run_scenario(main)
