"""`echo >> log` on another node leaves a replay with such appends clean.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  the other node only reads the log
"""

from pathlib import Path

from fixture.fences import fence_first_mount
from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import LocalCluster
from fixture.processes import run_shell


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = LocalCluster(binary, directory, settings=["lease=2s", "commit_interval=60s"])
    local, remote = cluster.mounts
    for name in ("input", "log"):
        write_synced_file(local / name, b"")
    run_shell(f"cd {local}; echo started >> log; cp input output; rm input; echo finished >> log")
    fence_first_mount(
        cluster, lambda: run_shell(f"cat {remote}/log" if is_control else f"echo other >> {remote}/log")
    )
    actual = (
        (remote / "input").exists(),
        "finished" in (remote / "log").read_text(),
        run_shell(f"touch {local}/next")[0],
    )
    print(f"expected: (has_input, has_last_line, touch_status)={(False, True, 0)}\nactual:   {actual}")
    return actual != (False, True, 0)


run_scenario(run_test)
