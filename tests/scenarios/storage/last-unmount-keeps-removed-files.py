"""The space of a closed, removed file does not return after the last mount is unmounted, if a dead mount had read it (V6).

Usage: SCRIPT LOGMERGE_BINARY [--control]
mount-1 has a removed file open. mount-0 reads and closes it, and is killed. mount-1 closes it and is unmounted.
The space is checked 20 leases later. With --control mount-0 gets SIGTERM.
"""

import os
import signal
import time

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import run_command

LEASE_SECONDS, FILE_BYTES = 1, 64 << 20


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(
        binary, directory, mount_count=2, settings=[f"lease={LEASE_SECONDS}s"], store_capacity="1GiB"
    )
    reader, remover = cluster.mount_points
    write_synced_file(remover / "temporary", os.urandom(FILE_BYTES))
    temporaries = [os.open(mount_point / "temporary", os.O_RDONLY) for mount_point in (reader, remover)]
    os.unlink(remover / "temporary")
    os.read(temporaries[0], 5)
    os.close(temporaries[0])
    cluster.kill_nodes(["mount-0"], signal.SIGTERM if is_control else signal.SIGKILL)
    time.sleep(2 * LEASE_SECONDS)
    os.close(temporaries[1])
    run_command("umount", "--no-canonicalize", "-i", remover)
    time.sleep(20 * LEASE_SECONDS)
    cluster.check_command("merge", "wait")
    used_bytes = cluster.get_status()["space"]["used_bytes"]
    print(f"expected: used_bytes<{FILE_BYTES}\nactual:   {used_bytes=}")
    return used_bytes >= FILE_BYTES


run_scenario(run_test, timeout=70, uses_tmpfs=True)
