"""Most mounts lose a new leader that has used its limited transfer, and one of them is fenced.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--stagger=LEASES] [--before] [--kill]
One transfer for mount-0 alone uses the first leader's limit. The network is repaired, and restarts return the leadership.
mount-0 then loses that server, and mount-1 does so --stagger leases later. mount-2 reads a file that mount-0 has locked and written.
With --control no transfer precedes. With --before both lose the server before it leads again.
With --kill, mount-0 is killed 0.8 leases into the term, and the wait of the read is checked against W11.
"""

import fcntl
import os
import sys
import time

from fixture.files import read_file, try_call, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.processes import log_message, require, start_child, wait_until

OPTIONS = dict(argument.split("=") for argument in sys.argv if "=" in argument)
LEASE_SECONDS, STAGGER_LEASES = 4, float(OPTIONS.get("--stagger", 0.25))


def run_test(binary, directory, is_control):
    cluster = NetworkCluster(binary, directory, settings=[f"lease={LEASE_SECONDS}s"], store_capacity="1GiB")
    path, first_leader = cluster.get_mount_point(0) / "file", cluster.get_leader()
    write_synced_file(path, b"")
    if is_control:
        cluster.stop_nodes(first_leader)
        cluster.start_nodes([first_leader])
    else:
        time.sleep(1.3 * LEASE_SECONDS)
        cluster.block_traffic(["mount-0"], [first_leader])
        require(wait_until(lambda: cluster.get_leader() != first_leader, 3 * LEASE_SECONDS), "no transfer")
        cluster.unblock_traffic()
    cluster.wait_for_health()
    if "--before" in sys.argv:
        cluster.block_traffic(["mount-0", "mount-1"], [first_leader])
    write_synced_file(path, b"")
    descriptor = os.open(path, os.O_WRONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    for _ in range(10):
        if (leader := cluster.get_leader()) == first_leader:
            break
        cluster.wait_for_health()
        os.write(descriptor, b"x")
        cluster.stop_nodes(leader)
        cluster.start_nodes([leader])
    require(leader == first_leader and cluster.count_fences("mount-0") == 0, "no return, or an early fence")
    log_message(f"{first_leader} leads again")
    if "--before" not in sys.argv:
        os.write(descriptor, b"y")
        os.fsync(descriptor)
        os.write(descriptor, b"z")
        cluster.block_traffic(["mount-0"], [first_leader])
    start_time = time.monotonic()
    get_read_result = start_child(lambda: (read_file(cluster.get_mount_point(2) / "file"), time.monotonic()))
    if "--before" not in sys.argv:
        time.sleep(STAGGER_LEASES * LEASE_SECONDS)
        cluster.block_traffic(["mount-1"], [first_leader])
    if "--kill" in sys.argv:
        time.sleep(max(0, start_time + 0.8 * LEASE_SECONDS - time.monotonic()))
        cluster.kill_nodes(["mount-0"])
        kill_time = time.monotonic()
        wait_leases = (get_read_result()[1] - kill_time) / LEASE_SECONDS
        print(f"expected: the read returns at most 1.1 leases after the kill\nactual:   {wait_leases=:.2f}")
        return wait_leases > 1.25
    wait_until(lambda: cluster.get_leader() != first_leader, 3 * LEASE_SECONDS, 0.2)
    log_message(
        f"leader={cluster.get_leader()} after {(time.monotonic() - start_time) / LEASE_SECONDS:.2f} leases"
    )
    cluster.unblock_traffic()
    result, (contents, end_time) = try_call(os.fsync, descriptor), get_read_result()
    for line in cluster.read_log(first_leader).splitlines():
        if "stepping down" in line or "fenc" in line or "lead" in line and "-v" in sys.argv:
            print(line[:200])
    print(
        f"expected: fsync='ok'\nactual:   fsync={result!r} {contents=} wait_leases={(end_time - start_time) / LEASE_SECONDS:.2f}",
        f"fence_counts={[cluster.count_fences(mount) for mount in cluster.mounts]}",
    )
    return result != "ok"


run_scenario(run_test, timeout=70, uses_tmpfs=True)
