"""A node whose wall clock is reset to 1970 must keep working. Usage: SCRIPT LOGMERGE_BINARY [--control]

Needs libfaketime, which moves only that store's wall clock. With --control the clock shows 1980.
"""

import glob
import os

from fixture.isolation import IS_CONTROL, run_scenario
from fixture.loopback_cluster import LoopbackCluster


def main(binary, directory, is_control):
    cluster = LoopbackCluster(binary, directory, settings=["lease=2s"])
    cluster.start_and_mount(*cluster.servers, *cluster.stores)
    cluster.wait_for_health()
    cluster.stop_nodes("store-0")
    year = 1980 if IS_CONTROL else 1970
    variables = {
        "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
        "FAKETIME": f"@{year}-01-02 00:00:00",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_DISABLE_SHM": "1",
        "NO_FAKE_STAT": "1",
    }
    os.environ.update(variables)
    cluster.start_and_mount("store-0")
    for name in variables:
        del os.environ[name]
    code, _ = cluster.run_admin("status", "--wait", timeout=20)
    print(cluster.run_admin("status")[1], cluster.read_log("store-0").splitlines()[-1], sep="\n")
    print(f"expected: the cluster becomes healthy\nactual: exit_code={code} (124 is a timeout of 10 leases)")
    return int(code != 0)


run_scenario(main)
