"""After a store is added, `status --wait` must return while a client writes. Usage: SCRIPT LOGMERGE_BINARY [--control]

Three stores are 80% full, and a fourth is added. One client overwrites 100 files of constant size, so the used space
does not grow. With --control that client is idle.
"""

import os
import random
import threading
import time

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.processes import log_message

LARGE_FILE_COUNT, SMALL_FILE_COUNT, SMALL_FILE_BYTES = 41, 100, 200_000
WAIT_TIMEOUT_SECONDS = int(os.environ.get("WAIT_TIMEOUT_SECONDS", 45))


def main(binary, directory, is_control):
    cluster = start_servers_and_stores(binary, directory, store_capacity="256MiB")
    mount_point, contents = cluster.start_mount(0), os.urandom(4 << 20)
    for index in range(LARGE_FILE_COUNT):
        write_synced_file(mount_point / f"large-{index}", contents)
    for index in range(SMALL_FILE_COUNT):
        write_synced_file(mount_point / f"small-{index}", contents[:SMALL_FILE_BYTES])

    def overwrite_files():
        while True:
            path = mount_point / f"small-{random.randrange(SMALL_FILE_COUNT)}"
            write_synced_file(path, contents[:SMALL_FILE_BYTES])
            time.sleep(0.01)

    if not is_control:
        threading.Thread(target=overwrite_files, daemon=True).start()
    cluster.add_store()
    cluster.set_capacity(3, 340 << 20)
    cluster.format_node("store-3")
    cluster.start_nodes(["store-3"])
    exit_status, _ = cluster.run_admin("status", "--wait", timeout=WAIT_TIMEOUT_SECONDS)

    status = cluster.get_status()
    plan_count = sum(cluster.read_log(server).count("placement changed") for server in cluster.servers)
    usages = [round(store["used_bytes"] / store["capacity_bytes"], 2) for store in status["stores"]]
    log_message(f"{plan_count=} {usages=} healthy={status['healthy']} problems={status['problems']}")
    print(f"expected: `status --wait` exits 0\nactual: {exit_status=}")
    return exit_status != 0


run_scenario(main, uses_tmpfs=True)
