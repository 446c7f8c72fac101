"""Readers of unchanged files fill the replay's log during a cut, so the replay drops changes although no other node changed anything.

A job replaces its checkpoint during a cut, and eight processes on that node then read 2,000 small files, 120,000 times in all.
Another node only lists the job's directory. The lease is 120 s, so that a slow host also finishes those reads within it.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  the readers read nothing during the cut
"""

import os
import time
from pathlib import Path

from fixture.fences import list_refused_uids
from fixture.files import read_file, try_call, write_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, run_command, start_child, start_process, wait_for_exit, wait_until

READER_COUNT, FILE_COUNT, PASS_COUNT = 8, 250, 60


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2, settings=["lease=120s"])
    first, second = cluster.mount_points
    (first / "job").mkdir()
    for reader_index in range(READER_COUNT):
        (first / f"inputs-{reader_index}").mkdir()
        for index in range(FILE_COUNT):
            write_file(first / f"inputs-{reader_index}/{index}", b"input")
    run_command("sync", "-f", first)

    def read_inputs(pass_count: int) -> None:
        def read_directory(reader_index: int) -> None:
            for index in range(pass_count * FILE_COUNT):
                read_file(f"{first}/inputs-{reader_index}/{index % FILE_COUNT}")

        for wait_for_reader in [
            start_child(lambda index=index: read_directory(index)) for index in range(READER_COUNT)
        ]:
            wait_for_reader()

    def replace_checkpoint(contents: bytes) -> None:
        write_file(first / "job/checkpoint.new", contents)
        os.rename(first / "job/checkpoint.new", first / "job/checkpoint")

    read_inputs(1)
    for _ in range(2):
        replace_checkpoint(b"before the cut")
    run_command("sync", first / "job/checkpoint")
    cluster.block_traffic(["mount-0"], cluster.servers + cluster.stores)
    replace_checkpoint(b"during the cut")
    start_time = time.monotonic()
    reader_id = start_process(read_inputs, 0 if is_control else PASS_COUNT)
    exit_status = wait_for_exit(reader_id, 85)
    print(f"the readers have {exit_status=} after {time.monotonic() - start_time:.1f} s")
    os.listdir(second / "job")
    cluster.unblock_traffic()
    require(
        wait_until(lambda: "replay finished" in cluster.read_log("mount-0"), 60), "mount-0 did not rejoin"
    )

    actual = (
        (second / "job/checkpoint").read_bytes(),
        list_refused_uids(first),
        try_call(os.mkdir, first / "next"),
    )
    expected = (b"during the cut", [], "ok")
    print(f"expected: (checkpoint, refused_uids, mkdir_result)={expected}\nactual:   {actual}")
    return actual != expected


run_scenario(run_test, timeout=230)
