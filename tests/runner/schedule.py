#!/usr/bin/env python3
"""Prints the part of nextest's configuration that depends on this machine's cores and on costs.txt.

The longest test starts first. A test takes one of nextest's slots for each eighth of a core that it uses.
A real-time test, which starves or pins its own threads, runs on cores that no other test uses.
"""

import json
import math
import os
import re
from collections import defaultdict
from dataclasses import dataclass

from catalog import RUNNER_DIRECTORY, list_scenarios, read_scenario_source

SLOTS_PER_CORE = 8
# Leases and timeouts run in real time, so the cores must have room for bursts.
CPU_UTILIZATION = float(os.environ.get("LOGMERGE_TEST_UTILIZATION", "0.8"))
REAL_TIME_GROUP = "@tool:schedule:real-time"
REAL_TIME_SOURCE_PATTERN = r"sched_setaffinity|fixture\.scheduling|SCHED_FIFO"
REAL_TIME_TESTS = [
    "clients/umount-busy-after-start",
    "posix::kernel_cache::fuse_threads_return_to_normal_scheduling_after_a_burst",
    "posix::kernel_cache::reply_that_a_starved_caller_applies_late_is_invalidated",
]
CORES_PER_REAL_TIME_TEST = 3
MACHINE_CORES_PER_REAL_TIME_TEST = 16
SECONDS_PER_PRIORITY = 4
MAX_PRIORITY = 100


@dataclass(frozen=True)
class Cost:
    seconds: float
    core_count: float

    def compute_priority(self) -> int:
        return min(MAX_PRIORITY, math.ceil(self.seconds / SECONDS_PER_PRIORITY))

    def compute_slot_count(self) -> int:
        return max(1, round(self.core_count * SLOTS_PER_CORE))


# The costs of the tests that costs.txt lacks. The first matching filter applies.
DEFAULT_COSTS = {
    "test(@linux)": Cost(seconds=100, core_count=3),
    "binary_id(logmerge::cluster)": Cost(seconds=30, core_count=0.6),
    "all()": Cost(seconds=0, core_count=1),
}


def read_costs() -> dict[str, Cost]:
    rows = map(str.split, (RUNNER_DIRECTORY / "costs.txt").read_text().splitlines())
    return {name: Cost(float(seconds), float(core_count)) for name, seconds, core_count, *_ in rows}


def count_real_time_slots() -> int:
    """Returns 0 if this machine is too small to reserve cores. A real-time test then runs alone."""
    return len(os.sched_getaffinity(0)) // MACHINE_CORES_PER_REAL_TIME_TEST


def select_cores(real_time_slot: int | None) -> list[int]:
    cores = sorted(os.sched_getaffinity(0))
    if real_time_slot is None or not count_real_time_slots():
        return cores[count_real_time_slots() * CORES_PER_REAL_TIME_TEST :]
    return cores[real_time_slot * CORES_PER_REAL_TIME_TEST :][:CORES_PER_REAL_TIME_TEST]


def list_real_time_tests() -> list[str]:
    scenarios = [
        name for name in list_scenarios() if re.search(REAL_TIME_SOURCE_PATTERN, read_scenario_source(name))
    ]
    return [name + suffix for name in scenarios + REAL_TIME_TESTS for suffix in ("", "@ext4")]


def build_filter(names: list[str]) -> str:
    return "test(/^(" + "|".join(names).replace("/", r"\/") + r")(#\d+)?$/)"


def print_override(test_filter: str, settings: dict[str, int | str]) -> None:
    print("[[profile.default.overrides]]")
    for key, value in {"filter": test_filter, **settings}.items():
        print(f"{key} = {json.dumps(value)}")


def main() -> None:
    slot_count = math.ceil(len(select_cores(None)) * SLOTS_PER_CORE * CPU_UTILIZATION)
    print(f"[profile.default]\ntest-threads = {slot_count}")
    print(f'[test-groups."{REAL_TIME_GROUP}"]\nmax-threads = {max(1, count_real_time_slots())}')
    print_override(
        build_filter(list_real_time_tests()),
        {
            "test-group": REAL_TIME_GROUP,
            "priority": MAX_PRIORITY,
            "threads-required": 1 if count_real_time_slots() else slot_count,
        },
    )
    priorities: dict[int, list[str]] = defaultdict(list)
    slot_counts: dict[int, list[str]] = defaultdict(list)
    for name, cost in read_costs().items():
        priorities[cost.compute_priority()].append(name)
        slot_counts[cost.compute_slot_count()].append(name)
    for key, groups in {"priority": priorities, "threads-required": slot_counts}.items():
        for value, names in groups.items():
            print_override(build_filter(names), {key: value})
    for test_filter, cost in DEFAULT_COSTS.items():
        print_override(
            test_filter, {"priority": cost.compute_priority(), "threads-required": cost.compute_slot_count()}
        )


if __name__ == "__main__":
    main()
