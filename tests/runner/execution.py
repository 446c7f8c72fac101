#!/usr/bin/env -S python3 -S
"""Nextest's run wrapper: runs one test in its environment, and compares the result with the expected one.

Arguments: TEST_BINARY --exact NAME [OPTION]...
"""

import os
import resource
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from catalog import (
    ROOT,
    RUNNER_DIRECTORY,
    SCENARIO_DIRECTORY,
    Expectation,
    is_scenario,
    read_expected_failures,
)
from schedule import REAL_TIME_GROUP, select_cores

PASSED, SKIPPED = 0, 77
# Those of a scenario and of Rust's test harness.
FAILURE_STATUSES = (1, 101)
GUEST_VARIABLES = {
    "linux-6.1": ["GUEST_KERNEL=stable"],
    "linux-6.1-writeback": ["GUEST_KERNEL=stable", "GUEST_WRITEBACK_SECONDS=5"],
    "linux-backports": ["GUEST_KERNEL=backports"],
}
# An emulated guest is many times slower than its host.
GUEST_RACE_ROUND_COUNT = 200
# A guest is one session, but needs the CPU share of a cluster's nine. That is the weight of niceness -10.
GUEST_PRIORITY_SCRIPT = 'echo -10 >/proc/self/autogroup; exec nice -n -10 "$@"'
XFS_SCRIPT = """image=$LOGMERGE_SCENARIO_DIRECTORY/xfs.img
    truncate --size 64G "$image" && mkfs.xfs -q -l size=64m "$image" &&
    mount -o loop "$image" "$LOGMERGE_SCENARIO_DIRECTORY" && exec "$@" """
# Linux divides the CPU time among sessions first, and some fixtures give each node a session.
SESSION_COMMAND = ["setsid", "setpriv", "--pdeathsig", "TERM"]
IS_CONTROL = "LOGMERGE_TEST_CONTROL" in os.environ


def build_test_command(test_binary: Path, name: str) -> list[str]:
    if not is_scenario(name):
        return [str(test_binary), "--exact", name, "--nocapture", "--include-ignored"]
    binary = os.environ.get("LOGMERGE_TEST_BINARY", str(test_binary.parent.with_name("logmerge")))
    return [sys.executable, f"{SCENARIO_DIRECTORY}/{name}.py", binary, *(["--control"] if IS_CONTROL else [])]


def build_command(test_binary: Path, name: str, environment: str) -> list[str]:
    command = build_test_command(test_binary, name)
    if environment in GUEST_VARIABLES:
        variables = ["--unset=LOGMERGE_SCENARIO_DIRECTORY", *GUEST_VARIABLES[environment]]
        os.environ.setdefault("LOGMERGE_RACE_ROUNDS", str(GUEST_RACE_ROUND_COUNT))
        return [
            "sh",
            "-c",
            GUEST_PRIORITY_SCRIPT,
            "sh",
            "env",
            *variables,
            f"{ROOT}/scripts/run-in-guest",
            *command,
        ]
    if not is_scenario(name):
        command = [sys.executable, "-S", f"{SCENARIO_DIRECTORY}/fixture/isolated_command.py", *command]
    if environment == "xfs":
        return ["unshare", "--mount", "sh", "-c", XFS_SCRIPT, "sh", *command]
    return command


def find_error(exit_status: int, expectation: Expectation) -> str | None:
    if exit_status == SKIPPED:
        print("skipped: the kernel lacks a feature that the test needs")
    elif exit_status not in (PASSED, *FAILURE_STATUSES):
        return f"the test could not set itself up, or did not end (exit_status={exit_status})"
    elif exit_status != PASSED and expectation is Expectation.PASS:
        return "the test failed"
    elif exit_status == PASSED and expectation is Expectation.FAILURE:
        return "an expected failure passed: remove it from expected-failures.txt and known-issues.md"
    return None


def record_cost(name: str, seconds: float, exit_status: int) -> None:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    core_count = (usage.ru_utime + usage.ru_stime) / seconds
    with open(ROOT / "target/nextest/results.txt", "a") as results_file:
        print(f"{name} {seconds:.0f} {core_count:.1f} {exit_status}", file=results_file)


def main() -> None:
    if os.geteuid():
        os.execvp("sudo", ["sudo", "--preserve-env", "env", f"PATH={os.environ['PATH']}", *sys.argv])
    test_binary, full_name = Path(sys.argv[1]), sys.argv[3].partition("#")[0]
    name, _, environment = full_name.partition("@")
    is_real_time = os.environ["NEXTEST_TEST_GROUP"] == REAL_TIME_GROUP
    os.sched_setaffinity(
        0, select_cores(int(os.environ["NEXTEST_TEST_GROUP_SLOT"]) if is_real_time else None)
    )

    directory = tempfile.mkdtemp(prefix="logmerge-", dir="/var/tmp")
    os.environ.update(
        LOGMERGE_SCENARIO_DIRECTORY=directory,
        PYTHONPATH=str(SCENARIO_DIRECTORY),
        LOGMERGE_TEST_IS_ISOLATED="1",
    )
    if environment == "ext4":
        os.environ["LOGMERGE_TEST_BINARY"] = str(RUNNER_DIRECTORY / "ext4_cluster.py")
    start_time = time.monotonic()
    exit_status = subprocess.call([*SESSION_COMMAND, *build_command(test_binary, name, environment)])
    record_cost(full_name, time.monotonic() - start_time, exit_status)

    expectations = {} if IS_CONTROL else read_expected_failures()
    if error := find_error(exit_status, expectations.get(full_name, Expectation.PASS)):
        sys.exit(f"{error}\nits files are kept in {directory}")
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
