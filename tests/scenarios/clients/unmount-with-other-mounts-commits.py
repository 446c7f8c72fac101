"""If a file system has several mounts, its last unmount commits, and `logmerge umount`, SIGTERM and `sync` always do.

Usage: SCRIPT LOGMERGE_BINARY [--control]
The mount process is killed after each command has returned, as by a power-off. With --control each file is synced first.
"""

import subprocess
import sys
from pathlib import Path

from fixture.files import write_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.processes import require, run_command, run_shell

UMOUNT_CALL = (
    f"{sys.executable} -c 'import ctypes, sys; sys.exit(ctypes.CDLL(None).umount2(sys.argv[1].encode(), 0))'"
)
REMOUNT = "mount --internal-only --options-mode ignore -o remount"
LAST_UNMOUNTS = [
    "umount {path} && umount {name}-bind",
    "umount {path}-bind && umount --recursive {path}",
    "umount {path}-bind && umount --lazy {path}",
    "umount {path}-bind && umount -c {path}",
    "umount --types fuseblk.logmerge --all-targets {path}",
    "{umount_call} {path} && {umount_call} {path}-bind",
    "{remount},ro {path} && {remount},rw {path} && umount {path} {path}-bind",
]
# Another mount namespace has the file system too.
OTHER_COMMANDS = ["{binary} umount {path}", "{binary} umount {path}-bind", "sync -f {path}-bind", "SIGTERM"]


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_servers_and_stores(binary, directory, settings=["lease=2s", "commit_interval=1h"])
    remote, lost_commands = cluster.start_mount(0), []
    for index, command in enumerate(LAST_UNMOUNTS + OTHER_COMMANDS, 1):
        local = cluster.start_mount(index)
        run_command("mount", "--mkdir", "--bind", local, f"{local}-bind")
        if command in OTHER_COMMANDS:
            holder_command = ["unshare", "--mount", "sh", "-c", "echo; exec sleep infinity"]
            subprocess.Popen(holder_command, stdout=subprocess.PIPE).stdout.readline()
        (write_synced_file if is_control else write_file)(local / f"file-{index}", b"data")
        if command == "SIGTERM":
            require(cluster.stop_nodes(local.name) == [0], "the mount process failed")
        else:
            values = {"binary": binary, "umount_call": UMOUNT_CALL, "remount": REMOUNT}
            result = run_shell(f"cd {directory} && " + command.format(name=local.name, path=local, **values))
            require(result[0] == 0, f"{command=} failed: {result=}")
            cluster.kill_nodes([local.name])
        if not (remote / f"file-{index}").exists():
            lost_commands.append(command)
    print(f"expected: lost_commands=[]\nactual:   {lost_commands=}")
    return bool(lost_commands)


run_scenario(run_test, timeout=200)
