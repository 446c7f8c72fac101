"""After `discard-lost-metadata`, files read as zeros although neither its ranges nor `fsck` include their inode numbers.

Usage: SCRIPT LOGMERGE_BINARY [--control]
The lost leaf holds the data of the first file, so it spans the metadata and data zones of an inode group.
With --control it holds the data of a file in the middle.
"""

import os
import re

from fixture.files import generate_contents, try_call, write_file
from fixture.isolation import run_scenario
from fixture.loopback_cluster import LoopbackCluster
from fixture.processes import require, run_command

FILE_COUNT, FILE_BYTES = 300, 1000


def main(binary, directory, is_control):
    cluster = LoopbackCluster(binary, directory, settings=["lease=2s"])
    cluster.start_and_mount(*cluster.servers, *cluster.stores, "mount-0")
    paths = [cluster.get_mount_point(0) / f"file-{index}" for index in range(FILE_COUNT)]
    for path in paths:
        write_file(path, generate_contents(path.name, FILE_BYTES))
    inodes = {path: path.stat().st_ino for path in paths}
    run_command("sync", cluster.get_mount_point(0))
    cluster.check_command("merge", "wait")
    cluster.check_command("status", "--wait")
    cluster.stop_nodes("mount-0")
    cluster.stop_nodes(*cluster.stores)
    pattern = generate_contents(paths[FILE_COUNT // 2 if is_control else 0].name, 32)
    for node in cluster.stores:
        with open(cluster.get_path(node) / "blocks", "r+b") as file:
            for match in re.finditer(re.escape(pattern), file.read()):
                os.pwrite(file.fileno(), bytes(8), match.start())
    cluster.start_nodes(cluster.stores)

    output = cluster.run_admin("discard-lost-metadata")[1]
    code = re.search(r"--confirm (\w{8})", output)
    require(code, output)
    output = cluster.check_command("discard-lost-metadata", "--confirm", code[1])
    print(output)
    pairs = re.findall(r"inodes (\d+) to (\d+)", output) or re.findall(r"keys \[(\d+)\..*, (\d+)\.", output)
    ranges = [sorted(map(int, pair)) for pair in pairs]
    require(bool(ranges), output)
    fsck_output = cluster.run_admin("fsck", "--read-data")[1]
    named_numbers = set(map(int, re.findall(r"\d+", fsck_output + output)))
    cluster.start_and_mount("mount-0")
    unreported_inodes = [
        inode
        for path, inode in inodes.items()
        if try_call(path.read_bytes) == bytes(FILE_BYTES)
        and inode not in named_numbers
        and not any(first <= inode <= last for first, last in ranges)
    ]
    print(f"fsck: {fsck_output.splitlines()[-2:]}")
    print(
        f"expected: each file that reads as zeros is in a printed range, or is named\nactual: {unreported_inodes=}"
    )
    return bool(unreported_inodes)


run_scenario(main)
