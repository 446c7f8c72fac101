"""A process that waits for another file system delays no call on a mount.

A job renames its output directory on the mount. It then creates its log on a local ext4 that `fsfreeze` has frozen, as for a backup.
Another node lists the parent and creates a file in the output directory. --control does not freeze the ext4.
"""

import os
import subprocess
import time
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import require, run_command, start_process, switch_user, wait_for_exit, wait_until

CALL_TIMEOUT = 45
IDLE_RELEASE_DELAY = 6
JOB_UID, OTHER_UID = 7001, 7002


def mount_local_disk(directory: Path) -> Path:
    image_path, mount_point = directory / "local.img", directory / "local"
    run_command("truncate", "--size=32M", image_path)
    run_command("mkfs.ext4", "-q", image_path)
    run_command("mount", "--mkdir", "-o", "loop", image_path, mount_point)
    mount_point.chmod(0o777)
    return mount_point


def run_job(mount_point: Path, local_disk: Path) -> None:
    switch_user(JOB_UID)
    (mount_point / "output.tmp").mkdir()
    (mount_point / "output.tmp" / "calls.vcf").write_text("result\n")
    (mount_point / "output.tmp").rename(mount_point / "output")
    (local_disk / "job.log").write_text("finished\n")
    time.sleep(600)


def read_as_other_user(path: Path) -> None:
    switch_user(OTHER_UID)
    path.read_bytes()


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_small_cluster(binary, directory, mount_count=2)
    first, second = cluster.mounts
    local_disk = mount_local_disk(directory)
    second.chmod(0o777)
    (second / "reference").mkdir()
    (second / "reference" / "genome.fa").write_text("ACGT\n")
    (first / "reference" / "genome.fa").read_bytes()
    try:
        if not is_control:
            # After a crash of this process, a frozen file system would keep the job alive.
            subprocess.Popen(["sh", "-c", f"sleep {CALL_TIMEOUT + 45}; fsfreeze --unfreeze {local_disk}"])
            run_command("fsfreeze", "--freeze", local_disk)
        job_id = start_process(run_job, first, local_disk)
        expected_function = "nanosleep" if is_control else "percpu_rwsem_wait"
        is_sleeping = wait_until(lambda: expected_function in Path(f"/proc/{job_id}/wchan").read_text(), 20)
        require(is_sleeping, f"the job does not sleep in {expected_function}")
        os.listdir(second)
        (second / "output" / "checksums").write_text("from the second node\n")
        time.sleep(IDLE_RELEASE_DELAY)

        start_time = time.monotonic()
        reader_id = start_process(read_as_other_user, first / "reference" / "genome.fa")
        exit_status = wait_for_exit(reader_id, CALL_TIMEOUT)
        outcome = "the read is still waiting" if exit_status is None else f"exit_status={exit_status}"
        print(f"expected: another user on the job's node reads an unrelated file within {CALL_TIMEOUT} s")
        print(f"actual: {outcome} (elapsed={time.monotonic() - start_time:.2f} s)")
        if exit_status is None:
            print(f"cluster status: healthy={cluster.get_status()['healthy']}")
    finally:
        run_command("fsfreeze", "--unfreeze", local_disk, check=False)
    if exit_status is None:
        start_time = time.monotonic()
        print(
            f"after the thaw: exit_status={wait_for_exit(reader_id, 20)} (elapsed={time.monotonic() - start_time:.2f} s)"
        )
    return exit_status != 0


run_scenario(run_test, timeout=150)
