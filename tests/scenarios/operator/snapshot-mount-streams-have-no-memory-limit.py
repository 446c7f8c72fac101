"""One user's directory streams take a bounded amount of a snapshot mount's memory.

Each open directory keeps a batch of up to 1,024 entries, without a limit on their sum. --control opens the same directory
on an ordinary mount.
"""

import os
import re
import resource
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.operator_fixtures import start_snapshot_mount
from fixture.processes import start_child

STREAM_COUNT = 4000
MAX_GROWTH_MIB = 256


def get_rss_mib(process_id: int) -> int:
    return int(re.search(r"VmRSS:\s+(\d+)", Path(f"/proc/{process_id}/status").read_text())[1]) // 1024


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_servers_and_stores(binary, directory, mount_count=0)
    path = cluster.start_mount(0) / "names"
    path.mkdir()
    for index in range(1024):
        (path / f"{index:0255}").touch()
    cluster.check_command("snapshot", "create", "backup")
    snapshots, process = start_snapshot_mount(cluster)
    if is_control:
        process = cluster.processes["mount-0"]
    else:
        path = snapshots / "backup/names"

    def measure_growth() -> int:
        _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
        initial_mib = get_rss_mib(process.pid)
        streams = []
        for _ in range(STREAM_COUNT):
            streams.append(os.scandir(path))
            next(streams[-1])
        return get_rss_mib(process.pid) - initial_mib

    growth_mib = start_child(measure_growth, uid=1001)()
    print(
        f"expected: {STREAM_COUNT} streams of one user add at most {MAX_GROWTH_MIB} MiB to the mount's process"
    )
    print(f"actual: {growth_mib} MiB")
    return growth_mib > MAX_GROWTH_MIB


run_scenario(run_test, uses_tmpfs=True)
