"""Three live mounts each reach a different server. Their calls must complete, without a fence or a failover.

Usage: SCRIPT LOGMERGE_BINARY [--control] [--private] [--connected] [--lease=SECONDS] [--duration=LEASES]
Each mount appends to one shared file (--private: to its own) and calls fsync. No process is killed or restarted.
With --control only mount-0 is partitioned. With --connected two mounts reach each server, and a seventh reaches every node.
"""

import collections
import json
import os
import sys
import time

from fixture.files import read_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.network_cluster import NetworkCluster
from fixture.partial_partitions import count_terms, restrict_to_server
from fixture.processes import require, start_process, wait_for_exit

OPTIONS = dict(argument.split("=") for argument in sys.argv if "=" in argument)
LEASE_SECONDS, DURATION_LEASES = float(OPTIONS.get("--lease", 1.5)), int(OPTIONS.get("--duration", 20))


def append_repeatedly(path, index, directory):
    with open(directory / f"history-{index}", "w", buffering=1) as history:
        sequence = 0
        while not (directory / "stop").exists():
            sequence += 1
            event = {
                "path": path.name,
                "record": f"{index}:{sequence}",
                "start": time.monotonic(),
                "mount": index,
            }
            try:
                with open(path, "ab", buffering=0) as file:
                    file.write(event["record"].encode() + b"\n")
                    os.fsync(file.fileno())
                event["result"] = "ok"
                event["end"] = event["read_start"] = time.monotonic()
                event["read_records"] = read_file(path).decode().split()
            except OSError as error:
                event.setdefault("result", str(error))
                event.setdefault("end", time.monotonic())
            print(json.dumps(event), file=history)
            time.sleep(0.05)


def count_violations(events, root):
    """Checks B1, B2, D3 and V9."""
    contents = {name: read_file(root / name).decode().split() for name in {event["path"] for event in events}}
    violation_count = sum(len(records) - len(set(records)) for records in contents.values())
    acknowledged = [event for event in events if event["result"] == "ok"]
    violation_count += sum(event["record"] not in contents[event["path"]] for event in acknowledged)
    for event in events:
        if (records := event.get("read_records")) is not None:
            expected = {
                other["record"]
                for other in acknowledged
                if other["path"] == event["path"] and other["end"] <= event["read_start"]
            }
            violation_count += (
                not expected <= set(records) or records != contents[event["path"]][: len(records)]
            )
    return violation_count


def run_test(binary, directory, is_control):
    partitioned_count = 6 if "--connected" in sys.argv else 3
    mount_count = partitioned_count + ("--connected" in sys.argv)
    settings = [f"lease={int(LEASE_SECONDS * 1000)}ms"]
    cluster = NetworkCluster(
        binary, directory, mount_count=mount_count, settings=settings, store_capacity="1GiB"
    )
    names = [f"log-{index}" if "--private" in sys.argv else "log" for index in range(mount_count)]
    for name in names:
        write_synced_file(cluster.get_mount_point(0) / name, b"")
    process_ids = [
        start_process(append_repeatedly, cluster.get_mount_point(index) / name, index, directory)
        for index, name in enumerate(names)
    ]
    time.sleep(2 * LEASE_SECONDS)
    term_count = count_terms(cluster)
    for mount, server in zip(cluster.mounts[: 1 if is_control else partitioned_count], cluster.servers * 2):
        restrict_to_server(cluster, mount, server)
    start_time = time.monotonic()
    time.sleep(DURATION_LEASES * LEASE_SECONDS)
    end_time = time.monotonic()
    failover_count = count_terms(cluster) - term_count
    fence_count = sum(map(cluster.count_fences, cluster.mounts))
    cluster.unblock_traffic()
    (directory / "stop").touch()
    require(all(wait_for_exit(process_id, 20) == 0 for process_id in process_ids), "a writer did not end")
    events = [
        json.loads(line) for path in directory.glob("history-*") for line in path.read_text().splitlines()
    ]
    completed = [
        event for event in events if event["result"] == "ok" and start_time < event["end"] < end_time
    ]
    observed = [
        event for event in completed if "--connected" not in sys.argv or event["mount"] == mount_count - 1
    ]
    times = sorted([start_time, end_time, *(event["end"] for event in observed)])
    stall_leases = max(second - first for first, second in zip(times, times[1:])) / LEASE_SECONDS
    append_counts = dict(collections.Counter(event["mount"] for event in completed))
    violation_count = count_violations(events, cluster.get_mount_point(0))
    print(
        f"expected: in {DURATION_LEASES} leases, no failover or fence, and some mount (--connected: the last) completes a call every 6 leases"
    )
    print(
        f"actual:   {failover_count=} {stall_leases=:.1f} {append_counts=} {violation_count=} event_count={len(events)}",
        f"fence_counts={[cluster.count_fences(mount) for mount in cluster.mounts]}",
    )
    return stall_leases > 6 or failover_count or fence_count or violation_count


run_scenario(run_test, timeout=250, uses_tmpfs=True)
