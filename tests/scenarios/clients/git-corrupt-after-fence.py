"""After a fence has lost its tree object, git commit exits 0 and leaves a branch that cannot be cloned.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--evict]
The mount is cut off while git waits for its signing program. With --control it has committed before that.
With --evict it replays nothing.
"""

import os
import subprocess
import sys
from pathlib import Path

from fixture.fences import evict_mount
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, run_shell, wait_until

SETUP_COMMAND = """git init -q . && git config user.name test && git config user.email test@example.invalid &&
echo 1 > file && git add file && git commit -qm first && echo 2 > file && git add file && sync ."""
SIGNER_SOURCE = """#!/bin/sh
cat > "$0.started"
until [ -e "$0.resume" ]; do sleep 0.1; done
printf '\\n[GNUPG:] SIG_CREATED \\n' >&2
echo signature
"""


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    # The long commit_interval only keeps a background commit out of the interval before the partition.
    settings = ["lease=3s", "commit_interval=20s"]
    cluster = NetworkCluster(binary, directory, mount_count=2, store_capacity="256MiB", settings=settings)
    local, remote = cluster.mount_points
    os.environ.update(GIT_CONFIG_GLOBAL="/dev/null")
    require(run_shell(f"cd {local} && {SETUP_COMMAND}")[0] == 0, "git setup failed")
    signer = directory / "signer"
    signer.write_text(SIGNER_SOURCE)
    signer.chmod(0o755)
    git = subprocess.Popen(["git", "-c", f"gpg.program={signer}", "commit", "-S", "-qm", "second"], cwd=local)
    require(wait_until(signer.with_suffix(".started").exists, 30), "the signer did not start")
    if is_control:
        run_shell(f"sync {local}")
    cluster.block_traffic(cluster.servers, ["mount-0"])
    if "--evict" in sys.argv:
        evict_mount(cluster, local)
    require(run_shell(f"touch {remote}/file; ls -R {remote}/.git")[0] == 0, "mount-1 is blocked")
    cluster.unblock_traffic()
    if not is_control:
        require(wait_until(lambda: cluster.count_fences("mount-0"), 30), "mount-0 was not fenced")
    require(run_shell(f"ls {local}")[0] == 0, "mount-0 did not rejoin")
    signer.with_suffix(".resume").touch()
    git.wait()
    clone_status, output = run_shell(f"git clone -q --no-local {remote} {directory}/clone")
    print("expected: clone_status=0, whatever commit_status is")
    print(f"actual:   commit_status={git.returncode}, clone_status={clone_status}, output={output!r}")
    return clone_status != 0


run_scenario(run_test, timeout=120)
