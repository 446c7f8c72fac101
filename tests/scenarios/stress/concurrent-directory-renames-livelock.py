"""Two processes on mount A each rename a directory that is a working directory on mount B, whose round trip takes 0.7 s.

Usage: concurrent-directory-renames-livelock.py LOGMERGE [--control]
  --control  the two renames run one after the other
"""

import asyncio
import ctypes
import os
import re
import socket
import subprocess
import time

from fixture.isolation import IS_CONTROL, SETUP_FAILED, run_scenario
from fixture.local_cluster import LocalCluster
from fixture.processes import start_process, wait_for_exit

ONE_WAY_DELAY_SECONDS = float(os.environ.get("ONE_WAY_DELAY_SECONDS", 0.35))
MAX_RENAME_SECONDS = 25
CLONE_NEWNET = 0x40000000
libc = ctypes.CDLL(None, use_errno=True)


async def copy_with_delay(reader, writer, delay_seconds):
    queue = asyncio.Queue()

    async def write_queued():
        while True:
            due_time, data = await queue.get()
            await asyncio.sleep(due_time - time.monotonic())
            if not data:
                return writer.close()
            writer.write(data)

    task, data = asyncio.create_task(write_queued()), True
    while data:
        try:
            data = await reader.read(65536)
        except OSError:
            data = b""
        queue.put_nowait((time.monotonic() + delay_seconds, data))
    await task


async def run_proxy(listeners):
    async def serve(client_reader, client_writer):
        reader, writer = await asyncio.open_connection(*client_writer.get_extra_info("sockname"))
        await asyncio.gather(
            copy_with_delay(client_reader, writer, ONE_WAY_DELAY_SECONDS),
            copy_with_delay(reader, client_writer, ONE_WAY_DELAY_SECONDS),
        )

    [await asyncio.start_server(serve, sock=listener) for listener in listeners]
    await asyncio.sleep(600)


def start_delayed_mount(cluster, mount_point):
    """Runs a mount in a new network namespace, in which a proxy listens on each address of the cluster."""
    addresses = [
        (host, int(port))
        for host, port in re.findall(r'"(127[.\d]+):(\d+)"', open(cluster.config_path).read())
    ]
    cluster_namespace = os.open("/proc/self/ns/net", os.O_RDONLY)
    assert libc.unshare(CLONE_NEWNET) == 0
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    listeners = [socket.create_server(address) for address in addresses]
    os.makedirs(f"{cluster.directory}/mount-delayed")
    process = subprocess.Popen(
        [cluster.binary, "--config", cluster.config_path, "mount", mount_point],
        stderr=open(f"{cluster.directory}/mount-delayed/log", "w"),
    )
    with open(f"{cluster.directory}/mount-delayed/pid", "w") as file:
        file.write(str(process.pid))
    assert libc.setns(cluster_namespace, CLONE_NEWNET) == 0
    asyncio.run(run_proxy(listeners))


def main(binary, directory, is_control):
    cluster = LocalCluster(binary, directory, "--store-capacity=1GiB", mount_count=1)
    mount_a, mount_b = cluster.mounts[0], f"{directory}/delayed"
    os.mkdir(mount_b)
    start_process(lambda: start_delayed_mount(cluster, mount_b))
    for index in range(2):
        os.makedirs(f"{mount_a}/work-{index}/task")
        os.mkdir(f"{mount_a}/results-{index}")
    deadline = time.monotonic() + 60
    while mount_b not in open("/proc/mounts").read():
        if time.monotonic() > deadline:
            return SETUP_FAILED
        time.sleep(0.2)
    time.sleep(1)
    for index in range(2):
        subprocess.Popen(["sleep", "600"], cwd=f"{mount_b}/work-{index}/task")
    # Mount B releases its idle locks, so that a rename waits only for B's acceptance of the move.
    time.sleep(12)

    start_time, pids = time.monotonic(), []
    for index in range(2):
        pids.append(
            start_process(
                lambda: os.rename(f"{mount_a}/work-{index}/task", f"{mount_a}/results-{index}/task")
            )
        )
        if IS_CONTROL and wait_for_exit(pids.pop(), 60) != 0:
            return SETUP_FAILED
    statuses = [wait_for_exit(pid, 100) for pid in pids]
    duration = time.monotonic() - start_time
    print("\n".join(cluster.find_log_lines('"WARN"', '"ERROR"')[-5:]))
    print(f"healthy: {cluster.get_status().get('healthy')}; exit statuses: {statuses}")
    print(
        f"expected: both renames return within {MAX_RENAME_SECONDS} s, about as soon as one after the other"
    )
    print(f"actual:   {duration:.1f} s")
    return 1 if duration > MAX_RENAME_SECONDS else 0


run_scenario(main)
