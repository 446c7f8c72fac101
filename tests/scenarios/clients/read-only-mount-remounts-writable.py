"""A remount makes a --read-only mount writable.

Usage: read-only-mount-remounts-writable.py BINARY [--control]. With --control there is no remount.
"""

from fixture.files import get_result, write_synced_file
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.processes import run_shell


def main(binary, directory, is_control):
    mount_point = start_servers_and_stores(binary, directory).start_mount(0, "--read-only")
    if not IS_CONTROL:
        print("remount:", run_shell(f"mount -i -o remount,rw {mount_point}"))
    outcome = get_result(write_synced_file, mount_point / "data", b"data")
    print(f"create: expected EROFS, actual {outcome}")
    return int(outcome != "EROFS")


run_scenario(main)
