"""A caller applies a reply after the change that outdates it, and a later call is answered from the kernel's cache.

Usage: SCRIPT LOGMERGE [--control] [CASE...]
A stopped mount holds back the caller's request until a real-time process occupies its core. --control occupies no core.
"""

import ctypes
import os
import signal
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from fixture.acls import ACCESS_ACL, encode_acl
from fixture.files import try_call
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import LocalCluster
from fixture.processes import require, start_child, switch_user, wait_until
from fixture.scheduling import occupy_core, reserve_core

ROUND_COUNT = 3
STALL_SECONDS = 0.15
# Far below the TTL, during which the mount has to answer.
REPLY_SECONDS = 0.005
USER_ID = 7001
LIBC = ctypes.CDLL(None)
AT_EMPTY_PATH, AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, STATX_BYTES = 0x1000, 0x2000, 0x7FF, 256


@dataclass
class Round:
    # The same directory on two mounts, and a descriptor of the first.
    local: Path
    remote: Path
    descriptor: int


@dataclass
class Case:
    # The mount whose pause holds back the reply to `call`.
    stopped_node: str
    warm_up: Callable[[Round], object]
    call: Callable[[Round], object]
    # Runs while the reply is written and unapplied.
    change: Callable[[Round], object]
    is_current: Callable[[Round], bool]
    uid: int = 0


def is_resolved(state: Round, name: str) -> bool:
    return bool(try_call(lambda: os.close(os.open(name, os.O_PATH, dir_fd=state.descriptor))) == "ok")


def cache_parent(state: Round) -> None:
    # The first call locks the directory's time.
    for _ in range(2):
        os.fstat(state.descriptor)


def age_name(state: Round) -> None:
    """A name's TTL grows with its age. The first one ends meanwhile."""
    is_resolved(state, "old")
    time.sleep(3 * STALL_SECONDS)
    cache_parent(state)


def cache_name(state: Round) -> None:
    os.stat(state.remote / "old")
    age_name(state)
    is_resolved(state, "old")


def request_attributes(state: Round) -> None:
    flags, status = AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, ctypes.create_string_buffer(STATX_BYTES)
    require(LIBC.statx(state.descriptor, b"", flags, STATX_BASIC_STATS, status) == 0, "statx failed")


def has_remote_attributes(state: Round) -> bool:
    # The remote call ends the local TTL.
    local = os.fstat(state.descriptor)
    remote = os.stat(state.remote)
    return (local.st_mode, local.st_mtime_ns) == (remote.st_mode, remote.st_mtime_ns)


def is_old_name_absent(state: Round) -> bool:
    return not is_resolved(state, "old")


def wait_for_remote_absence(state: Round) -> None:
    require(wait_until(lambda: not (state.remote / "old").exists(), 10, 0.001), "the name is still present")


def rename_locally(state: Round) -> None:
    os.rename("old", "new", src_dir_fd=state.descriptor, dst_dir_fd=state.descriptor)


def is_refused_to_user(state: Round) -> bool:
    return not start_child(lambda: is_resolved(state, "."), USER_ID)()


def build_attribute_case(change: Callable[[Round], object]) -> Case:
    return Case("mount-0", cache_parent, request_attributes, change, has_remote_attributes)


def build_revalidation_case(change: Callable[[Round], object]) -> Case:
    def change_and_expire(state: Round) -> None:
        change(state)
        cache_parent(state)

    return Case(
        "mount-0",
        cache_parent,
        lambda state: is_resolved(state, "old"),
        change_and_expire,
        is_old_name_absent,
    )


CASES = {
    "revalidation, remote rmdir": build_revalidation_case(lambda state: os.rmdir(state.remote / "old")),
    "revalidation, remote rename": build_revalidation_case(
        lambda state: os.rename(state.remote / "old", state.remote / "new")
    ),
    "attributes, remote chmod": build_attribute_case(lambda state: os.chmod(state.remote, 0o700)),
    "attributes, remote mkdir": build_attribute_case(lambda state: os.mkdir(state.remote / "new")),
    "attributes, local mkdir": build_attribute_case(lambda state: os.mkdir("new", dir_fd=state.descriptor)),
    "local rmdir, remote lookup": Case(
        "mount-1",
        cache_name,
        lambda state: os.rmdir("old", dir_fd=state.descriptor),
        wait_for_remote_absence,
        is_old_name_absent,
    ),
    "local rename, remote lookup": Case(
        "mount-1", cache_name, rename_locally, wait_for_remote_absence, is_old_name_absent
    ),
    "ACL, remote setxattr": Case(
        "mount-0",
        cache_parent,
        lambda state: is_resolved(state, "."),
        lambda state: os.setxattr(state.remote, ACCESS_ACL, encode_acl(f"u::7,u:{USER_ID}:0,g::5,m::5,o::5")),
        is_refused_to_user,
        USER_ID,
    ),
}
CASES = {name: case for name, case in CASES.items() if name in sys.argv} or CASES


def start_waiting_child(function: Callable[[], object]) -> tuple[Callable[[], object], Callable[[], object]]:
    """Returns a function that makes the child call function, and one that waits for it."""
    read_end, write_end = os.pipe()
    get_result = start_child(lambda: (os.read(read_end, 1), function()))
    os.close(read_end)
    return lambda: (os.write(write_end, b"1"), os.close(write_end)), get_result


def run_round(cluster: LocalCluster, core: int, case: Case, state: Round) -> bool:
    """Returns whether every answer after the change was current."""

    def call_as_victim() -> None:
        os.sched_setaffinity(0, {core})
        if case.uid:
            switch_user(case.uid)
        case.call(state)

    start_victim, wait_for_victim = start_waiting_child(call_as_victim)
    start_stall, wait_for_stall = start_waiting_child(
        lambda: occupy_core(core, 0 if IS_CONTROL else STALL_SECONDS)
    )
    case.warm_up(state)
    cluster.signal_node(case.stopped_node, signal.SIGSTOP)
    for step in (start_victim, start_stall, lambda: cluster.signal_node(case.stopped_node, signal.SIGCONT)):
        step()
        time.sleep(REPLY_SECONDS)
    case.change(state)
    # After a late LOOKUP or GETATTR, an early check would unhash the dentry or make the kernel discard the reply.
    is_current = case.stopped_node == "mount-0" or case.is_current(state)
    wait_for_victim()
    is_current &= case.is_current(state)
    wait_for_stall()
    return is_current


def main(binary: str, directory: Path, is_control: bool) -> int:
    core = reserve_core()
    cluster = LocalCluster(binary, directory, "--mount-option=--no-thread-placement")
    total_count = 0
    for case_index, (name, case) in enumerate(CASES.items()):
        old_count = 0
        for round_index in range(ROUND_COUNT):
            local, remote = (mount / f"{case_index}-{round_index}" for mount in cluster.mounts)
            (local / "old").mkdir(0o755, parents=True)
            state = Round(local, remote, os.open(local, os.O_RDONLY))
            old_count += not run_round(cluster, core, case, state)
            os.close(state.descriptor)
        print(f"{name:28} rounds with an old answer: {old_count} of {ROUND_COUNT}")
        total_count += old_count
    print(f"expected: 0 rounds with an old answer\nactual: {total_count}")
    return int(total_count > 0)


run_scenario(main)
