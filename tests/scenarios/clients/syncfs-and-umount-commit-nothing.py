"""`sync -f` and `umount` succeed without a commit, so a crash of the node right afterward loses the files.

Usage: syncfs-and-umount-commit-nothing.py LOGMERGE_BINARY [--control]
Cases: `sync -f`, `umount`, and `sync -f` of a mount that has a bind mount. --control leaves out the bind mount.
"""

import os
import signal
import sys
import threading
from pathlib import Path

from fixture.files import check_result, libc
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, run_command, wait_until

FILE_COUNT = 200
CASES = [("sync", False), ("umount", False), ("sync", True)]


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=2)
    local, remote, bind_point = cluster.get_mount_point(0), cluster.get_mount_point(1), directory / "bind"
    bind_point.mkdir()
    cluster.kill_nodes(["mount-0"], signal.SIGTERM)
    results = []
    for case_index, (command, has_bind_mount) in enumerate(CASES[:2] if is_control else CASES):
        cluster.start_nodes(["mount-0"])
        require(wait_until(lambda: cluster.is_mounted("mount-0"), 60), "mount-0 did not start")
        if has_bind_mount:
            run_command("mount", "--bind", local, bind_point)
        name = f"case-{case_index}"
        (local / name).mkdir()
        run_command("sync", local / name)
        for index in range(1, FILE_COUNT):
            (local / name / str(index)).write_text("data")
        last_descriptor = os.open(local / name / "0", os.O_WRONLY | os.O_CREAT)
        # The stores pause for 3 s, so that no background commit hides the result.
        cluster.signal_nodes(cluster.stores, signal.SIGSTOP)
        timer = threading.Timer(3, cluster.signal_nodes, (cluster.stores, signal.SIGCONT))
        timer.start()
        os.write(last_descriptor, b"data")
        if command == "umount":
            os.close(last_descriptor)
        if "--system-calls" not in sys.argv:
            run_command(*(["sync", "-f"] if command == "sync" else ["umount"]), local)
        elif command == "sync":
            check_result(libc.syncfs(descriptor := os.open(local, os.O_RDONLY)))
            os.close(descriptor)
        else:
            check_result(libc.umount2(bytes(local), 0))
        cluster.kill_nodes(["mount-0"])
        timer.join()
        run_command("umount", "-c", "-l", bind_point, check=False)
        complete_count = sum(path.read_text() == "data" for path in (remote / name).iterdir())
        results.append((command, f"{has_bind_mount=}", complete_count))
    print(f"expected: each command exits 0 only after the commit, so {FILE_COUNT} files survive")
    for result in results:
        print("actual:   {} {}: exit status 0, {} files survive".format(*result))
    return any(result[-1] < FILE_COUNT for result in results)


run_scenario(run_test)
