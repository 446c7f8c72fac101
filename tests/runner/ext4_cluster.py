#!/usr/bin/env python3
"""Replaces the `logmerge` binary in TEST@ext4. All mounts of a cluster are mounts of one ext4 image.

It implements only the commands with which a test starts and stops a cluster.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
from pathlib import Path

# Some tests fill their file system.
MAX_IMAGE_BYTES = 1 << 30
UNIT_BYTES = {"MiB": 1 << 20, "GiB": 1 << 30}


def create_image(cluster_directory: Path, capacity: str) -> None:
    cluster_directory.mkdir(exist_ok=True)
    image_path = cluster_directory / "ext4.img"
    size_kib = min(int(capacity[:-3]) * UNIT_BYTES[capacity[-3:]], MAX_IMAGE_BYTES) >> 10
    options = ["-q", "-b4096", "-i4096", "-Oea_inode", "-Enodiscard"]
    subprocess.run(["mkfs.ext4", *options, image_path, f"{size_kib}k"], check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["debugfs", "-w", "-R", "rmdir lost+found", image_path], check=True, capture_output=True)


def mount_image(cluster_directory: Path, mount_point: Path) -> None:
    """With `data=journal`, ext4 accepts unaligned direct I/O, as logmerge does."""
    image_path = cluster_directory / "ext4.img"
    # `mount` reuses the image's loop device, so the mounts share a superblock. Two at once would not.
    command = ["mount", "--mkdir", "--options", "loop,noinit_itable,data=journal"]
    subprocess.run(["flock", cluster_directory, *command, image_path, mount_point], check=True)


def start_cluster(directory: Path, mount_count: int, capacity: str) -> None:
    create_image(directory, capacity)
    for index in range(mount_count):
        (directory / f"mount-{index}").mkdir(parents=True, exist_ok=True)
        (directory / f"mount-{index}/log").touch()
        mount_image(directory, directory / f"mnt/{index}")


def main() -> None:
    parser = argparse.ArgumentParser(allow_abbrev=False)
    parser.add_argument("--config", type=Path, default=os.environ.get("LOGMERGE_CONFIG"))
    parser.add_argument("--mounts", type=int, default=2)
    parser.add_argument("--store-capacity", default="1GiB")
    parser.add_argument("--data-directory", type=Path)
    options, arguments = parser.parse_known_args()
    match arguments:
        case ["cluster", "up", directory, *_]:
            start_cluster(Path(directory), options.mounts, options.store_capacity)
        case ["cluster", "down", directory]:
            subprocess.run(["umount", "--lazy", "--recursive", *Path(directory).glob("mnt/*")])
        case ["mount", mount_point, *_]:
            mount_image(options.config.parent, Path(mount_point))
            signal.pause()
        case ["umount", mount_point]:
            os.execvp("umount", ["umount", mount_point])
        case ["server" | "store" | "worker" | "shard-server", *_]:
            signal.pause()
        case ["status", *_]:
            print(json.dumps({"healthy": True}))
        case ["format", "cluster", *_]:
            create_image(options.config.parent, options.store_capacity)
        case ["format" | "fsck" | "merge", *_]:
            pass
        case _:
            sys.exit(
                f"ext4 has no such command; list the test in logmerge-specific.txt (arguments={arguments})"
            )


if __name__ == "__main__":
    main()
