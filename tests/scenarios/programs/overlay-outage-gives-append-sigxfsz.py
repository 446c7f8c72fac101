"""In a server outage, an append through overlayfs gets SIGXFSZ under a 1 GiB RLIMIT_FSIZE.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control there is no outage.
"""

import mmap
import os
import resource
import signal
import time

from fixture.files import check_result, libc
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import require, start_process, wait_for_exit, wait_until

LEASE_SECONDS = 4
is_ready, may_append = mmap.mmap(-1, 1), mmap.mmap(-1, 1)


def append_in_outage(path: str) -> None:
    signal.signal(signal.SIGXFSZ, signal.SIG_DFL)
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 30, 1 << 30))
    descriptor = os.open(path, os.O_RDWR | os.O_APPEND | os.O_CREAT)
    os.write(descriptor, b"line\n")
    os.fsync(descriptor)
    is_ready[0] = 1
    wait_until(lambda: may_append[0], 100)
    for _ in range(3):
        os.write(descriptor, b"line\n")


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(binary, directory, mount_count=1, settings=[f"lease={LEASE_SECONDS}s"])
    os.chdir(cluster.mount_points[0])
    for name in ("lower", "upper", "work", "merged"):
        os.mkdir(name)
    options = b"lowerdir=lower,upperdir=upper,workdir=work"
    check_result(libc.mount(b"overlay", b"merged", b"overlay", 0, options))
    process_id = start_process(append_in_outage, "merged/log")
    require(wait_until(lambda: is_ready[0], 30), "the appender did not start")
    cluster.signal_nodes([] if is_control else cluster.servers, signal.SIGSTOP)
    time.sleep(1.5 * LEASE_SECONDS)
    may_append[0] = 1
    time.sleep(1)
    cluster.signal_nodes(cluster.servers, signal.SIGCONT)
    exit_status = wait_for_exit(process_id, 40)
    print(f"expected: exit_status=0\nactual:   {exit_status=}")
    return exit_status != 0


run_scenario(run_test, timeout=90, uses_tmpfs=True)
