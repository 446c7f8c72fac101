#!/usr/bin/env python3
"""Nextest's list wrapper: adds the scenarios, and each test's variants, to the tests of the `cluster` binary.

A scenario is named AREA/NAME. A variant, TEST@ENVIRONMENT, runs a test on another kernel or file system.
TEST#INDEX is one of the copies that LOGMERGE_TEST_REPEAT_COUNT asks for.
"""

import os
import re
import subprocess
import sys
import tomllib
from enum import Enum
from pathlib import Path

RUNNER_DIRECTORY = Path(__file__).resolve().parent
ROOT = RUNNER_DIRECTORY.parent.parent
SCENARIO_DIRECTORY = ROOT / "tests/scenarios"
RUST_TEST_DIRECTORY = ROOT / "crates/logmerge/tests/cluster"
# The fixtures' names for injecting a fault, and for inspecting or administering the nodes. Ext4 has neither.
NODE_ACCESS_PATTERN = re.compile(
    r"""signal_node | kill_nodes | stop_nodes | block_traffic | pause_mount | send_signal | kill_leader
    | get_pid | get_mount_pid | get_process_id | /pid\b | \.processes\[ | \bnft\b | build_launcher | faketime
    | run_admin | check_command | create_command | assert_command_fails | get_status | get_leader
    | restart_nodes | format_space | get_example_path | get_rss_mib | LD_PRELOAD | SIGSTOP | get_metrics
    | crash_mount | signal_servers | start_second_mount | read_metric
    | fixture\.(fences|outages|faulty_disk|seen_change_cluster|small_stores|store_files|library_client)""",
    re.VERBOSE,
)


class Expectation(Enum):
    PASS = "pass"
    FAILURE = ""
    NONDETERMINISTIC = "nondeterministic"


def list_scenarios() -> list[str]:
    paths = sorted(SCENARIO_DIRECTORY.glob("*/*.py"))
    return [f"{path.parent.name}/{path.stem}" for path in paths if path.parent.name != "fixture"]


def is_scenario(name: str) -> bool:
    return "/" in name


def read_scenario_source(name: str) -> str:
    """Includes the source of the programs and other scenarios that this one runs."""
    source = (SCENARIO_DIRECTORY / f"{name}.py").read_text()
    for file_name in re.findall(r'with_name\("([^"]+)"', source):
        source += (SCENARIO_DIRECTORY / name).with_name(file_name).read_text()
    return source + "".join(map(read_scenario_source, re.findall(r'run_variant\(\s*"([^"]+)"', source)))


def read_rust_source(name: str) -> str:
    """Returns the test's function, and the items of its file that it uses, directly or not."""
    *modules, function_name = name.split("::")
    path = RUST_TEST_DIRECTORY.joinpath(*modules)
    text = (path / "mod.rs" if path.is_dir() else path.with_suffix(".rs")).read_text()
    item_pattern = (
        r"(?ms)^(?:pub\S* )?(?:fn|const|impl|struct) (\w+).*?(?=^(?:pub|fn|const|impl|struct|#\[|///)|\Z)"
    )
    items = [(match[1], match[0]) for match in re.finditer(item_pattern, text)]
    source, used_names = "", {function_name}
    while (used_source := "".join(item for key, item in items if key in used_names)) != source:
        source = used_source
        used_names.update(re.findall(r"\w+", source))
    return source


def select_ext4_tests(names: list[str]) -> list[str]:
    lines = (RUNNER_DIRECTORY / "logmerge-specific.txt").read_text().splitlines()
    specific_names = {line.partition(" ")[0] for line in lines}
    return [
        name
        for name in names
        if (is_scenario(name) or name.startswith("posix::"))
        and name not in specific_names
        and not NODE_ACCESS_PATTERN.search(
            read_scenario_source(name) if is_scenario(name) else read_rust_source(name)
        )
    ]


def read_expected_failures() -> dict[str, Expectation]:
    lines = (SCENARIO_DIRECTORY / "expected-failures.txt").read_text().splitlines()
    return {name: Expectation(mark) for name, _, mark in (line.partition(" ") for line in lines)}


def list_variants(names: list[str], ignored_names: list[str]) -> list[str]:
    environments = tomllib.loads((RUNNER_DIRECTORY / "environments.toml").read_text())
    ext4_names = select_ext4_tests([name for name in names if name not in ignored_names])
    return [f"{name}@ext4" for name in ext4_names] + [
        f"{name}@{environment}"
        for environment, selection in environments.items()
        for name in names
        if any(re.search(pattern, name) for pattern in selection.get("tests", []))
        and (name not in ignored_names or selection.get("includes_ignored"))
    ]


def list_binary_tests(*command: str) -> list[str]:
    return re.findall(r"(?m)^(.*): test$", subprocess.check_output(command, text=True))


def main() -> None:
    command = sys.argv[1:]
    names = list_binary_tests(*command)
    is_cluster_binary = os.environ["CARGO_PKG_NAME"] == "logmerge" and Path(command[0]).match("cluster-*")
    if is_cluster_binary and "--ignored" not in command:
        names += list_scenarios()
        names += list_variants(names, list_binary_tests(*command, "--ignored"))
    if repeat_count := int(os.environ.get("LOGMERGE_TEST_REPEAT_COUNT", "0")):
        names = [f"{name}#{index}" for name in names for index in range(repeat_count)]
    sys.stdout.writelines(f"{name}: test\n" for name in names)


if __name__ == "__main__":
    main()
