"""A store that refuses its capacity must print `minimum_bytes`. Usage: SCRIPT LOGMERGE_BINARY [--control]

The capacity is half the size of the `blocks` file. With --control it is that size, rounded up to a zone.
"""

import struct
from pathlib import Path

from fixture.files import generate_contents, write_synced_file
from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores


def main(binary: str, directory: Path, is_control: bool) -> bool:
    cluster = start_servers_and_stores(binary, directory, settings=["lease=2s"])
    write_synced_file(cluster.start_mount(0) / "file", generate_contents("file", 100 << 20))
    cluster.wait_for_health()
    cluster.stop_nodes("store-0")
    path = cluster.get_path("store-0")
    zone_bytes = struct.unpack_from("<I", (path / "identity").read_bytes(), 21)[0]
    file_bytes = -(-(path / "blocks").stat().st_size // zone_bytes) * zone_bytes
    cluster.set_capacity(0, file_bytes if is_control else file_bytes // 2)
    output = cluster.run_admin("store", "--index", 0, "--data-directory", path, timeout=10)[1]
    print(f"expected: an error with minimum_bytes\nactual: {output}")
    return "minimum_bytes=" not in output


run_scenario(main, uses_tmpfs=True)
