"""`stores activate` in a restored copy makes its nodes connect to the original's store. --control activates no store."""

import re
import time
from pathlib import Path

from fixture.files import write_synced_file
from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.operator_fixtures import copy_all_disks
from fixture.processes import require, run_command, run_shell

RULES = """table ip connections {
  set destinations { type ipv4_addr; flags dynamic; }
  chain output {
    type filter hook output priority 0
    ip daddr 127.0.1.0-127.0.3.255 tcp dport 7400-7402 tcp flags syn add @destinations { ip daddr }
  }
}
"""


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_servers_and_stores(binary, directory, store_count=4)
    cluster.check_command("stores", "drain", 3)
    cluster.check_command("stores", "remove", 3)
    restored = copy_all_disks(cluster)
    cluster.kill_nodes(list(cluster.processes))
    run_command("nft", "-f", "-", stdin_text=RULES)
    restored.start_nodes(restored.servers + restored.stores[:3])
    restored.wait_for_health()
    mount_point = restored.start_mount(0)
    if not is_control:
        restored.check_command("stores", "activate", 3)
    for index in range(20):
        write_synced_file(mount_point / f"file-{index}", bytes([index + 1]) * 200_000)
        time.sleep(0.5)
    print("address of store 3:", [store["address"] for store in restored.get_status()["stores"]][3:])
    exit_status, output = run_shell("nft list set ip connections destinations")
    require(exit_status == 0, output)
    addresses = re.findall(r"127\.0\.\d+\.\d+", output)
    print(f"expected: no connection to the original's addresses\nactual:   {addresses}")
    return bool(addresses)


run_scenario(run_test, timeout=120)
