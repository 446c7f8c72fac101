"""A job's working directory and its submount follow another node's rename, also if this node has a mount on the new parent.

The first node covers `archive` with a tmpfs, or with a read-only mount of that subdirectory. The second node moves the job's directory
into `archive`. `rm -rf` of the old path on the first node must then remove nothing. --control covers nothing.
"""

import os
import subprocess
import time
from pathlib import Path

from fixture.cluster import is_mount_point
from fixture.files import get_result, rename_with_flags, try_call, write_synced_file
from fixture.isolation import run_scenario
from fixture.local_cluster import LocalCluster, start_small_cluster
from fixture.processes import require, run_command, wait_until

RENAME_EXCHANGE = 2


def cover_directory(cluster: LocalCluster, path: Path, kind: str) -> None:
    if kind == "tmpfs":
        run_command("mount", "-t", "tmpfs", "tmpfs", path)
        return
    options = ["--read-only", "--subdirectory", f"/{path.name}", "--config", cluster.config_path]
    subprocess.Popen([cluster.binary, "mount", path, *options], stderr=subprocess.DEVNULL)
    require(wait_until(lambda: is_mount_point(path), 30), f"mount_point={path} did not appear")


def run_case(cluster: LocalCluster, kind: str, is_control: bool) -> bool:
    first, second = cluster.mounts
    job, archive = f"job-{kind}", f"archive-{kind}"
    (second / archive).mkdir()
    (second / job / "scratch").mkdir(parents=True)
    write_synced_file(second / job / "calls.vcf", b"output")
    if not is_control:
        cover_directory(cluster, first / archive, kind)
    os.chdir(first / job)
    run_command("mount", "-t", "tmpfs", "tmpfs", "scratch")
    Path("scratch/result").write_text("data")
    os.rename(second / job, second / archive / job)
    time.sleep(3)

    actual = [
        get_result(os.listdir, first / job),
        try_call(os.getcwd).removeprefix(str(first)),
        try_call(Path("scratch/result").read_text),
    ]
    run_command("rm", "-rf", first / job, check=False)
    actual.append(try_call((second / archive / job / "calls.vcf").read_text))
    expected = ["ENOENT", f"/{archive}/{job}", "data", "output"]
    print(
        f"{kind}: expected: [listing of the old name, getcwd, file in the submount, archived file] = {expected}"
    )
    print(f"{kind}: actual: {actual}")
    os.chdir("/")
    return actual != expected


def run_exchange_case(cluster: LocalCluster, is_control: bool) -> bool:
    """One of the two directories is already below the covered one."""
    first, second = cluster.mounts
    paths, descriptors = ["outer", "covered/inner"], []
    for path in paths:
        (first / path / "scratch").mkdir(parents=True)
        run_command("mount", "-t", "tmpfs", "tmpfs", first / path / "scratch")
        (first / path / "scratch/origin").write_text(path)
        descriptors.append(os.open(first / path, os.O_PATH))
    if not is_control:
        cover_directory(cluster, first / "covered", "tmpfs")
    rename_with_flags(second / paths[0], second / paths[1], RENAME_EXCHANGE)
    links = [Path(f"/proc/self/fd/{descriptor}") for descriptor in descriptors]
    actual = [(str(link.readlink()), try_call((link / "scratch/origin").read_text)) for link in links]
    expected = [(str(first / new_path), old_path) for old_path, new_path in zip(paths, reversed(paths))]
    print(f"exchange: expected: (path, file in the submount) = {expected}\nexchange: actual: {actual}")
    return actual != expected


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_small_cluster(binary, directory, mount_count=2)
    results = [run_case(cluster, kind, is_control) for kind in ("tmpfs", "read-only")]
    return any([*results, run_exchange_case(cluster, is_control)])


run_scenario(run_test, timeout=150, uses_tmpfs=True)
