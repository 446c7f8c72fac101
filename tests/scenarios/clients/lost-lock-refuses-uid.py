"""After a fence has passed a file lock on, no process of the holder's uid overwrites the next holder's data until that lock is closed.

Usage: SCRIPT LOGMERGE_BINARY [--control]
Each job has its own uid. Another user is not refused, and neither is a job whose lock no other node has taken.
With --control no other node takes a lock, and so every job writes.
"""

import fcntl
import os
from pathlib import Path

from fixture.fences import (
    fence_first_mount,
    list_refused_uids,
    resume_mount,
    run_as_user,
    start_job,
)
from fixture.files import get_result, write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import require, run_command

# A job prints a line when it has the lock, reads one, tries to write, prints one, and exits after another.
WRITE = "printf OLD > data; echo"
WRITER = f"sh -c 'echo; read line <&3; {WRITE}; read line <&3'"
RELOCK = '/usr/bin/python3 -Ic \'import fcntl, os; fcntl.lockf(os.open("lock", os.O_RDWR), {}); open("data", "w").write("OLD")\''
HOLD = "exec 9<> lock; flock 9"
JOBS = {
    "command": f"flock lock {WRITER}",
    "child without the descriptor": f"flock --close lock {WRITER}",
    "orphan in the session": f"{HOLD}; ({WRITER} 9>&- &) | cat",
    "orphan in a new session": f"{HOLD}; setsid --fork {WRITER} 9>&- | cat",
    "parent that has closed its descriptor": f"{HOLD}; sleep 600 & exec 9>&-; {WRITER}; kill $!; wait",
    "closed duplicate": f"{HOLD}; exec 8>&9; exec 8>&-; {WRITER}",
    "shared lock by a child": f"{HOLD}; echo; read line; flock --shared --close lock sh -c 'printf OLD > data'; echo; read line",
    "new lock by a child": f"{HOLD}; echo; read line; flock --close lock sh -c 'printf OLD > data'; echo; read line",
    "other range by a child": f"{HOLD}; echo; read line; {RELOCK.format('fcntl.LOCK_EX, 1, 1')}; echo; read line",
    "intact lock": f"flock lock {WRITER}",
}
FIRST_UID, OTHER_UID = 1000, 2000


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_small_cluster(binary, directory, 2, settings=["lease=5s"])
    local, remote = cluster.mounts
    local.chmod(0o777)
    uids = {name: uid for uid, name in enumerate(JOBS, FIRST_UID)}
    for name, uid in uids.items():
        (local / name).mkdir()
        for file_name in ("lock", "data"):
            write_synced_file(local / name / file_name, b"000")
        run_command("chown", "-R", uid, local / name)
    # These would wait for their own lock.
    lost_names = [] if is_control else [name for name in JOBS if name != "intact lock"]
    names = [name for name in JOBS if not (is_control and "lock by a child" in name)]
    jobs = {name: start_job(uids[name], local / name, f"exec 3<&0; {JOBS[name]}") for name in names}
    run_command("sync", "-f", local)

    def write_as_next_holders() -> None:
        # Waits for the fence. An eviction would also free the intact lock.
        os.listdir(remote / "intact lock")
        for name in lost_names:
            with (remote / name / "lock").open() as lock:
                fcntl.flock(lock, fcntl.LOCK_EX)
                write_synced_file(remote / name / "data", b"NEW")

    fence_first_mount(cluster, write_as_next_holders)
    resume_mount(local)
    for name, job in jobs.items():
        os.write(job.stdin.fileno(), b"\n")
        require(job.stdout.readline() == b"\n", f"the job did not try to write ({name=})")
    intact_lock = os.open(remote / "intact lock/lock", os.O_RDONLY)
    actual = {
        "data": {name: (remote / name / "data").read_bytes() for name in jobs},
        "refused": list_refused_uids(local),
        "other user": run_as_user(OTHER_UID, local, "echo 1 > new && mv new shared && rm shared"),
        "read of a lock file": get_result((local / "command/lock").read_bytes),
        "logged": bool(cluster.find_log_lines(f"{local}/command/lock", node="mount-0")),
        "intact lock": get_result(fcntl.flock, intact_lock, fcntl.LOCK_EX | fcntl.LOCK_NB),
    }
    for job in jobs.values():
        job.communicate(b"\n", timeout=60)
    actual["new jobs"] = {run_as_user(uids[name], local / name, "flock lock touch done") for name in jobs}
    data = {name: b"NEW" if name in lost_names else b"OLD" for name in jobs}
    values = [
        data,
        [uids[name] for name in lost_names],
        0,
        "success" if is_control else "EIO",
        not is_control,
        "EAGAIN",
        {0},
    ]
    expected = dict(zip(actual, values, strict=True))
    print(f"expected: {expected}\nactual:   {actual}")
    return actual != expected


run_scenario(run_test, timeout=120)
