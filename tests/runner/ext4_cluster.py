#!/usr/bin/env python3
"""Replaces the `logmerge` binary in TEST@ext4. All mounts of a cluster are mounts of one ext4 image.

It implements only the commands with which a test starts and stops a cluster.
"""

import argparse
import fcntl
import json
import os
import signal
import subprocess
import sys
from pathlib import Path

IMAGE_SIZE = "8G"


def mount_image(cluster_directory: Path, mount_point: Path) -> None:
    image_path = cluster_directory / "ext4.img"
    with open(cluster_directory / "ext4.lock", "w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        is_new = not image_path.exists()
        if is_new:
            command = [
                "mkfs.ext4",
                "-q",
                "-b4096",
                "-Jsize=16",
                "-Oea_inode",
                "-Enodiscard",
                image_path,
                IMAGE_SIZE,
            ]
            subprocess.run(list(map(str, command)), check=True, stdout=subprocess.DEVNULL)
        # `mount` reuses the image's loop device, so the mounts share a superblock.
        subprocess.run(["mount", "--mkdir", "-o", "loop,noinit_itable", image_path, mount_point], check=True)
        if is_new:
            (mount_point / "lost+found").rmdir()


def start_cluster(directory: Path, mount_count: int) -> None:
    for index in range(mount_count):
        (directory / f"mount-{index}").mkdir(parents=True, exist_ok=True)
        (directory / f"mount-{index}/log").touch()
        mount_image(directory, directory / f"mnt/{index}")


def main() -> None:
    parser = argparse.ArgumentParser(allow_abbrev=False)
    parser.add_argument("--config", type=Path, default=os.environ.get("LOGMERGE_CONFIG"))
    parser.add_argument("--mounts", type=int, default=2)
    parser.add_argument("--data-directory", type=Path)
    options, arguments = parser.parse_known_args()
    match arguments:
        case ["cluster", "up", directory, *_]:
            start_cluster(Path(directory), options.mounts)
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
        case ["format" | "fsck" | "merge", *_]:
            pass
        case _:
            sys.exit(
                f"ext4 has no such command; list the test in logmerge-specific.txt (arguments={arguments})"
            )


if __name__ == "__main__":
    main()
