"""An ordinary user sees a mount's refusals without credentials or a cluster, and resumes only their own uid. Root resumes any.

Usage: SCRIPT LOGMERGE_BINARY
"""

import json
import signal
import subprocess
import tomllib
from pathlib import Path

from fixture.fences import build_user_command, evict_first_mount, list_refused_uids, run_as_user
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import require, run_command, wait_until

UIDS, MONITOR_UID = [1000, 1001, 1002], 2000


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_small_cluster(binary, directory, 2, settings=["commit_interval=1h", "lease=3s"])
    local = cluster.mounts[0]
    # Other users may be unable to search the directory of the binary.
    (directory / "logmerge").touch()
    run_command("mount", "--bind", binary, directory / "logmerge")

    def run_logmerge(uid: int, *arguments: str | Path) -> tuple[int, str]:
        command = build_user_command(uid, directory / "logmerge", *arguments)
        result = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
        print(f"{uid=} {arguments=}: {result.returncode=} {result.stdout=} {result.stderr=}")
        return result.returncode, result.stdout if "--json" in arguments else result.stdout + result.stderr

    def wait_until_healthy(uid: int) -> bool:
        return bool(wait_until(lambda: run_logmerge(uid, "status", local)[0] == 0, 30))

    local.chmod(0o777)
    (local / "jobs").mkdir()
    (local / "jobs").chmod(0o777)
    run_command("sync", "-f", local)
    checks = {"a healthy mount passes": wait_until_healthy(MONITOR_UID)}
    for uid in UIDS:
        require(run_as_user(uid, local, f"echo data > jobs/output-{uid}") == 0, f"the job failed ({uid=})")
    evict_first_mount(cluster)

    refusals = [{"uid": uid, "reason": "lost_operation"} for uid in UIDS]
    status = cluster.get_status()
    listed = [{"uid": refusal["uid"], "reason": refusal["reason"]} for refusal in status["refusals"]]
    checks["the cluster lists them"] = listed == refusals and "uid 1000" in "".join(status["problems"])
    checks["the cluster names the mount"] = status["refusals"][0]["client_name"].endswith(str(local))

    servers = [node for node in cluster.list_nodes() if node.startswith("server")]
    for node in servers:
        cluster.signal_node(node, signal.SIGSTOP)
    # The read blocks once the lease has expired.
    probe_command = ["timeout", "--signal=KILL", "1", "ls", local / "jobs"]
    require(wait_until(lambda: run_command(*probe_command, check=False) != 0, 60), "the lease did not expire")
    wait_until(lambda: "disconnected" in run_logmerge(MONITOR_UID, "status", local)[1], 60)
    exit_status, output = run_logmerge(MONITOR_UID, "status", local, "--json")
    cluster_id = tomllib.loads((cluster.directory / "cluster.toml").read_text())["cluster_id"]
    expected = {"healthy": False, "outage": "disconnected", "refusals": refusals, "cluster_id": cluster_id}
    checks["the mount lists them without a cluster"] = (exit_status, json.loads(output)) == (1, expected)
    for node in servers:
        cluster.signal_node(node, signal.SIGCONT)

    exit_status, output = run_logmerge(UIDS[0], "resume", local, "--uid", str(UIDS[1]))
    checks["a user resumes no other"] = exit_status == 1 and "only root" in output
    checks["an unrelated user resumes nobody"] = (
        run_logmerge(MONITOR_UID, "resume", local)[0] == 0 and list_refused_uids(local) == UIDS
    )
    checks["a user resumes their own uid"] = (
        run_logmerge(UIDS[0], "resume", local / "jobs")[0] == 0 and list_refused_uids(local) == UIDS[1:]
    )
    checks["only that uid can write"] = [run_as_user(uid, local, f"touch {uid}") for uid in UIDS] == [0, 1, 1]
    checks["root resumes one uid"] = (
        run_logmerge(0, "resume", local, "--uid", str(UIDS[1]))[0] == 0
        and list_refused_uids(local) == UIDS[2:]
    )
    checks["root resumes all"] = run_logmerge(0, "resume", local)[0] == 0 and wait_until_healthy(0)
    checks["the cluster lists none"] = bool(
        wait_until(lambda: cluster.get_status().get("refusals") == [], 30)
    )

    exit_status, output = run_logmerge(0, "status", directory)
    checks["another file system fails"] = exit_status == 1 and "not in a logmerge mount" in output
    cluster.signal_node("mount-0", signal.SIGSTOP)
    exit_status, output = run_logmerge(MONITOR_UID, "status", local, "--timeout=1s")
    checks["a stopped mount fails"] = exit_status == 1 and "did not answer" in output
    failures = [name for name, has_passed in checks.items() if not has_passed]
    print(f"expected: failures=[]\nactual:   {failures=}")
    return bool(failures)


run_scenario(run_test, timeout=180)
