"""After a power failure with two stores still down, the command that `status` names restores service and loses no synced change."""

import re
import time

from fixture.files import read_file
from fixture.isolation import run_scenario
from fixture.power_failure import PowerFailureCluster
from fixture.processes import require, run_in_child, wait_until

SERVICE_TIMEOUT = 40


def test_confirm_disks(binary, directory, is_control):
    cluster = PowerFailureCluster(binary, directory, has_intent_logs=not is_control)
    # A block that only the two missing stores have is unreadable. So the last writes reach all three stores first.
    cluster.check_command("merge", "pause")
    synced_contents = cluster.sync_files()
    cluster.kill_nodes(cluster.mounts)

    def are_stores_reconciled():
        status = cluster.get_status()
        return all(store["reconciled_version"] >= status["ledger_version"] for store in status["stores"])

    require(wait_until(are_stores_reconciled, 30), "the stores have not reconciled")
    down_indexes = cluster.restart_without_two_stores()

    def find_seal_problem():
        problems = cluster.get_status().get("problems", [])
        return next((problem for problem in problems if "too few stores have sealed" in problem), None)

    if not is_control:
        require(wait_until(find_seal_problem, 60), "no seal has failed")
        problem = find_seal_problem()
        if not (match := re.search("run `logmerge ([^`]+)`", problem)):
            print(f"expected: status names a command\nactual:   {problem}")
            return True
        cluster.check_command(*match[1].split())

    def count_wrong_files():
        mount_point = cluster.get_mount_point(0)
        return sum(read_file(mount_point / name) != contents for name, contents in synced_contents.items())

    start_time = time.monotonic()
    is_mounted = wait_until(lambda: cluster.is_mounted("mount-0"), SERVICE_TIMEOUT) is not None
    wrong_count = run_in_child(count_wrong_files, SERVICE_TIMEOUT) if is_mounted else None
    duration = time.monotonic() - start_time
    print(f"expected: wrong_count=0 within {SERVICE_TIMEOUT} s while down_indexes={down_indexes}")
    print(f"actual:   wrong_count={wrong_count} after duration={duration:.1f} s")
    return wrong_count != 0 or duration > SERVICE_TIMEOUT


run_scenario(test_confirm_disks, timeout=220)
