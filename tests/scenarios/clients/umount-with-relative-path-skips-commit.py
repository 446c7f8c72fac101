"""While another mount namespace has the mount, most forms of the umount command succeed without a commit.

Usage: SCRIPT LOGMERGE_BINARY [--control]
The mount process is killed after umount has returned, as by a power-off. With --control each case runs `umount ABSOLUTE_PATH`.
"""

import subprocess

from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.processes import require, run_shell

COMMANDS = [
    "umount {name}",
    "umount --recursive {path}",
    "umount --lazy {path}",
    "umount {path} -c",
    "umount --types fuseblk.logmerge --all-targets {path}",
]


def run_test(binary, directory, is_control):
    cluster = start_servers_and_stores(binary, directory, settings=["lease=2s", "commit_interval=1h"])
    remote, lost_commands = cluster.start_mount(0), []
    for index, command in enumerate(COMMANDS, 1):
        local, command = cluster.start_mount(index), "umount {path}" if is_control else command
        holder = subprocess.Popen(
            ["unshare", "--mount", "sh", "-c", "echo; exec sleep 60"], stdout=subprocess.PIPE
        )
        holder.stdout.readline()
        (local / f"file-{index}").write_text("data")
        result = run_shell(f"cd {directory} && " + command.format(name=local.name, path=local))
        require(result[0] == 0 and not cluster.is_mounted(local.name), f"{command=} failed: {result=}")
        cluster.kill_nodes([local.name])
        holder.kill()
        if not (remote / f"file-{index}").exists():
            lost_commands.append(command)
    print(f"expected: lost_commands=[]\nactual:   {lost_commands=}")
    return bool(lost_commands)


run_scenario(run_test, timeout=90)
