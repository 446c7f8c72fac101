"""A write that races another mount's truncation reads as zeros after every call has returned.

Usage: write_reads_as_zeros_after_truncation.py LOGMERGE [--control] [--legacy-kernel]
Needs gcc and truncation_race.c. With --control the writer's own mount truncates.
"""

import os
import subprocess
import tempfile
from pathlib import Path

from fixture.isolation import IS_CONTROL, KERNEL_OPTIONS, run_scenario
from fixture.network_cluster import NetworkCluster

DELAYS_WRITERS = "SCENARIO_DELAYS_WRITERS" in os.environ
# A delayed writer must run within an eighth of the lease, also on a loaded host.
SETTINGS, SECONDS = (["lease=200s"], "60") if DELAYS_WRITERS else ([], "120")


def test_truncations(binary, directory, is_control):
    cluster = NetworkCluster(
        binary,
        directory,
        mount_count=2,
        store_capacity="2GiB",
        mount_options=KERNEL_OPTIONS,
        settings=SETTINGS,
    )
    mounts = cluster.mount_points
    with tempfile.TemporaryDirectory() as directory:
        program = Path(directory, "truncation_race")
        subprocess.run(
            [
                "gcc",
                "-O2",
                "-pthread",
                f"-DDELAYS_WRITERS={DELAYS_WRITERS:d}",
                "-o",
                program,
                Path(__file__).with_name("truncation_race.c"),
            ],
            check=True,
        )
        print("expected: sendfile returns no zero", flush=True)
        exit_code = subprocess.run([program, mounts[0], mounts[not IS_CONTROL], SECONDS]).returncode
    assert exit_code in (0, 1), f"truncation_race failed (exit_code={exit_code})"
    return exit_code == 1


run_scenario(test_truncations, uses_tmpfs=True)
