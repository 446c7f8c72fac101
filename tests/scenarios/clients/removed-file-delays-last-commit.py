"""SIGTERM loses a write although the servers and stores are healthy, because the last commit waits for a removed file (D9).

Usage: SCRIPT LOGMERGE_BINARY [--control]
mount-1 has a removed file open that mount-0 has read. mount-0 is killed. mount-1 writes another file and gets SIGTERM.
Its --shutdown-timeout is below a quarter of the default lease. With --control the open file is not removed.
"""

import os

from fixture.files import read_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(
        binary, directory, mount_options=["--shutdown-timeout=1s"], store_capacity="1GiB"
    )
    reader, remover, observer = cluster.mount_points
    write_synced_file(remover / "temporary", b"input")
    temporaries = [os.open(mount_point / "temporary", os.O_RDONLY) for mount_point in (reader, remover)]
    if not is_control:
        os.unlink(remover / "temporary")
    os.read(temporaries[0], 5)
    write_synced_file(remover / "result", b"")
    descriptor = os.open(remover / "result", os.O_WRONLY)
    cluster.kill_nodes(["mount-0"])
    os.write(descriptor, b"result")
    (exit_status,) = cluster.stop_nodes("mount-1")
    contents = read_file(observer / "result")
    print(cluster.read_log("mount-1").splitlines()[-1])
    print(f"expected: exit_status=0 contents=b'result'\nactual:   {exit_status=} {contents=}")
    return (exit_status, contents) != (0, b"result")


run_scenario(run_test, timeout=70, uses_tmpfs=True)
