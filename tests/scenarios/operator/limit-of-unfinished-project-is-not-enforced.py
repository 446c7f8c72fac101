"""When `quota set --project ID` exits 0, every client enforces that limit.

The project's `quota set --path` was interrupted, so its usage is unknown and counts as zero for good. --control lets it finish.
"""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

from fixture.files import try_call, write_synced_file
from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.processes import require

LIMIT_BYTES, FILE_BYTES, FILE_COUNT = 1 << 20, 100_000, 100


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_servers_and_stores(binary, directory, mount_count=0)
    top, other_top = (cluster.start_mount(index) / "project" for index in (0, 1))
    (top / "samples").mkdir(parents=True)
    write_synced_file(top / "samples/first", b"1")
    os.chmod(other_top, 0o755)

    # The pause of the mount that has the lock of `first` stands for the walk of a large tree.
    cluster.signal_nodes(["mount-0"], signal.SIGSTOP)
    command = subprocess.Popen(
        cluster.build_command("admin", "quota", "set", "--path", "/project", "--bytes", "1GiB")
    )
    time.sleep(2)
    if not is_control:
        command.send_signal(signal.SIGINT)
        time.sleep(0.2)
    cluster.signal_nodes(["mount-0"], signal.SIGCONT)
    require(command.wait(60) == int(not is_control), "unexpected exit status of `quota set --path`")

    (project,) = (
        row
        for row in json.loads(cluster.check_command("quota", "list", "--json"))
        if row["kind"] == "project"
    )
    exit_status, output = cluster.run_admin(
        "quota", "set", "--project", project["id"], "--bytes", LIMIT_BYTES
    )
    print(output)
    results = [
        try_call(write_synced_file, top / f"new-{index}", os.urandom(FILE_BYTES))
        for index in range(FILE_COUNT)
    ]
    written_bytes = results.count("ok") * FILE_BYTES
    print(f"expected: `quota set --project` fails, or written_bytes <= {LIMIT_BYTES}")
    print(f"actual: {exit_status=}, {written_bytes=}")
    return exit_status == 0 and written_bytes > LIMIT_BYTES


run_scenario(run_test, uses_tmpfs=True)
