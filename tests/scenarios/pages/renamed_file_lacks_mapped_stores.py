"""After a crash, a renamed file lacks what was stored through a mapping before the rename, five commit intervals earlier.

A process on mount 0 fills `output.tmp` through a mapping, renames it over `output`, calls fsync on the directory and keeps the
mapping. The mount process is killed 10 s later, and mount 1 reads `output`.

Usage: renamed_file_lacks_mapped_stores.py LOGMERGE [--control]
  --control  pwrite instead of the mapping
"""

import mmap
import os
import time

from fixture.files import write_synced_file
from fixture.isolation import IS_CONTROL, run_scenario
from fixture.network_cluster import NetworkCluster


def test_rename(binary, directory, is_control):
    cluster = NetworkCluster(binary, directory, mount_count=2, store_capacity="2GiB")
    mounts = cluster.mount_points
    write_synced_file(mounts[0] / "output", b"old")
    descriptor = os.open(mounts[0] / "output.tmp", os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, 3)
    mapping = mmap.mmap(descriptor, 3)
    if IS_CONTROL:
        os.pwrite(descriptor, b"new", 0)
    else:
        mapping[:] = b"new"
    os.rename(mounts[0] / "output.tmp", mounts[0] / "output")
    os.fsync(os.open(mounts[0], os.O_RDONLY))
    time.sleep(10)
    cluster.processes["mount-0"].kill()
    contents = (mounts[1] / "output").read_bytes()
    print("expected: b'new'")
    print(f"actual: {contents}")
    return contents != b"new"


run_scenario(test_rename, uses_tmpfs=True)
