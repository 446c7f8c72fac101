"""A cluster whose stores have the documented minimum capacity of 16 MiB cannot be mounted.

Usage: minimum-capacity-cannot-mount.py LOGMERGE_BINARY [--control]
With --control, the capacity is 32 MiB.
"""

import subprocess

from fixture.isolation import run_scenario


def run_test(binary, directory, is_control):
    capacity = "32MiB" if is_control else "16MiB"
    result = subprocess.run(
        [binary, "cluster", "up", f"{directory}/cluster", "--store-capacity", capacity],
        capture_output=True,
        text=True,
        timeout=150,
    )
    print(
        f"expected: with capacity={capacity}, the empty file system mounts, or the capacity is refused as out of range"
    )
    print(f"actual:   exit_status={result.returncode}, error={result.stderr.splitlines()[:1]}")
    return int("no space left" in result.stderr)


run_scenario(run_test)
