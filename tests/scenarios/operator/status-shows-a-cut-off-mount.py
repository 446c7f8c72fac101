"""A mount that is cut off shows in the cluster's status and in its own, and no state of it blocks `status PATH`.

Usage: SCRIPT LOGMERGE_BINARY
"""

import json
import signal
import subprocess
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import wait_until


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = NetworkCluster(binary, directory, mount_count=1, settings=["lease=3s"])
    mount_point = cluster.get_mount_point(0)

    def has_outage(expected: str | None) -> bool:
        command = [binary, "status", mount_point, "--json"]
        result = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
        return (result.returncode, json.loads(result.stdout).get("outage")) == (int(bool(expected)), expected)

    def is_listed() -> bool:
        status = cluster.get_status()
        return not status["healthy"] and f"{mount_point}) has not renewed" in "".join(
            status.get("problems", [])
        )

    cluster.block_traffic(["mount-0"], cluster.servers + cluster.stores)
    checks = {
        "the mount reports it": wait_until(lambda: has_outage("disconnected"), 30),
        "the cluster reports it": wait_until(is_listed, 30),
        "a node may still be stopped": cluster.run_admin("status", "--wait", timeout=40)[0] == 0,
    }

    # The mount reads this lookup and cannot answer it. Once it is stopped, it cannot answer the interrupt either.
    command = [binary, "status", mount_point / "name", "--timeout=2s"]
    process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    time.sleep(1)
    cluster.signal_nodes(["mount-0"], signal.SIGSTOP)
    checks["a hung mount fails"] = (
        wait_until(lambda: process.poll() == 1, 20) and "did not answer" in process.communicate()[0]
    )
    cluster.signal_nodes(["mount-0"], signal.SIGCONT)

    cluster.unblock_traffic()
    checks["both recover"] = wait_until(lambda: has_outage(None) and cluster.get_status()["healthy"], 60)
    failures = [name for name, has_passed in checks.items() if not has_passed]
    print(f"expected: failures=[]\nactual:   {failures=}")
    return bool(failures)


run_scenario(run_test, timeout=300)
