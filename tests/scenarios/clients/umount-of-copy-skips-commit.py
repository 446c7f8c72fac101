"""`umount2(2)` of a bind mount that is newer than a change succeeds without a commit, while the original mount remains.

Usage: SCRIPT LOGMERGE_BINARY [--control]
The mount process is killed after the call has returned, as by a power-off. --control unmounts the original instead.
"""

from fixture.files import check_result, libc
from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.processes import run_command


def run_test(binary, directory, is_control):
    cluster = start_servers_and_stores(binary, directory, settings=["lease=2s", "commit_interval=1h"])
    remote, local = cluster.start_mount(0), cluster.start_mount(1)
    (local / "file").write_text("data")
    run_command("mount", "--mkdir", "--bind", local, directory / "bind")
    check_result(libc.umount2(bytes(local if is_control else directory / "bind"), 0))
    cluster.kill_nodes([local.name])
    exists = (remote / "file").exists()
    print(f"expected: exists=True\nactual:   {exists=}")
    return not exists


run_scenario(run_test, timeout=60)
