"""After a fence has lost a job's output, nothing that its user does destroys the input or publishes a result. Other users go on.

Usage: SCRIPT LOGMERGE_BINARY [--control]
Each job has its own uid. With --control the outputs are synced, and so every job succeeds.
"""

from pathlib import Path

from fixture.fences import evict_first_mount, list_refused_uids, resume_mount, run_as_user, start_job
from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import run_command

COPY = "cp input output"
# What each job runs before the fence, and after it.
JOBS = [
    (COPY, "rm input"),
    (COPY, "rm input || rm input || rm input"),
    (f"setsid --wait {COPY}", "setsid --wait rm input"),
    (COPY, "mv input moved"),
    (COPY, "echo new > new; mv new input"),
    (COPY, "truncate --size=0 input"),
    (COPY, "printf x | dd of=input conv=notrunc"),
    (COPY, "printf x 1<> input"),
    (COPY, "fallocate --punch-hole --length 2 input"),
    (COPY, "echo line >> input; truncate --size=0 input"),
    (COPY, "touch input; truncate --size=0 input"),
    (COPY, "sync .; sync .; sync -f .; sync -f .; rm input"),
    (COPY, "touch done"),
    (COPY, "ln input link || cp input link"),
    (COPY, """/usr/bin/python3 -Ic 'import shutil; shutil.move("input", "moved")'; rm -f input"""),
    (f"echo line >> input && {COPY}", "truncate --size=0 input"),
    ("setsid --wait cat input | gzip > output", "true > input"),
    ("mv input output", "rm -f input output"),
]
FIRST_UID, OTHER_UID = 1000, 2000
APPENDING_UID = FIRST_UID + 15
UNRELATED_JOB = "echo 1 > new && echo 2 > new && mv new shared && sync shared && rm shared && ls */"


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_small_cluster(binary, directory, 2, settings=["commit_interval=1h", "lease=5s"])
    local, remote = cluster.mounts
    local.chmod(0o777)
    scripts = dict(enumerate(JOBS, FIRST_UID))
    for uid in scripts:
        (local / str(uid)).mkdir()
        write_synced_file(local / f"{uid}/input", b"synced")
        run_command("chown", "-R", uid, local / str(uid))
    run_command("sync", "-f", local)
    jobs = {
        uid: start_job(uid, local / str(uid), f"{before} && echo && read line && {{ {after}; }}")
        for uid, (before, after) in scripts.items()
    }
    if is_control:
        run_command("sync", "-f", local)
    evict_first_mount(cluster)

    failures = []
    for uid, job in jobs.items():
        job.communicate(b"\n", timeout=60)
        files = {path.name: path.read_bytes() for path in (remote / str(uid)).iterdir()}
        is_refused = job.returncode != 0 and files == {"input": b"synced"}
        if not (job.returncode == 0 if is_control else is_refused):
            failures.append((scripts[uid], job.returncode, files))
    log = "".join(cluster.find_log_lines("a fence has discarded a change", node="mount-0"))
    lost_paths = [f"{local}/{uid}/output" for uid in scripts] + [f"{local}/{APPENDING_UID}/input"]
    failures += [("not in the log", path) for path in lost_paths if path not in log and not is_control]
    actual = {"refused": list_refused_uids(local), "other user": run_as_user(OTHER_UID, local, UNRELATED_JOB)}
    resume_mount(local)
    actual["repeated job"] = run_as_user(FIRST_UID, local, "echo 1 > a && cp a b && rm a && sync b")
    evict_first_mount(cluster)
    actual["refused after a fence without a loss"] = list_refused_uids(local)
    expected = dict(zip(actual, [[] if is_control else list(scripts), 0, 0, []], strict=True))
    print(f"expected: failures=[], {expected}\nactual:   {failures=}, {actual}")
    return bool(failures) or actual != expected


run_scenario(run_test, timeout=120)
