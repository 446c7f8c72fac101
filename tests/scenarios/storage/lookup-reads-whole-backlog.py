"""Reading the start of a file that many commits appended to searches every log tree of the backlog, one at a time.

Usage: lookup-reads-whole-backlog.py LOGMERGE_BINARY [--control] [--both-ends | --last-chunk | --scattered]
With --control, the same backlog comes from appends to another file.
With --both-ends, each commit also overwrites the first byte, and the read is of the middle of the file.
With --scattered, each commit overwrites 12 separate chunks instead.
With --last-chunk, the read is of the appended bytes, which the newest tree locates.
"""

import http.client
import os
import subprocess
import sys
import time

from fixture.isolation import run_scenario
from fixture.local_cluster import LocalCluster

CHUNK_BYTES = 1 << 17
# The file's chunk count, the indexes of the chunks that each commit overwrites, and the index of the chunk that is read.
VARIANTS = {
    "--both-ends": (8, [0], 4),
    "--scattered": (48, [0, 3, 5, *range(8, 44, 4)], 4),
    "--last-chunk": (8, [], 8),
}
CHUNK_COUNT, OVERWRITTEN_INDEXES, READ_INDEX = next(
    (variant for option, variant in VARIANTS.items() if option in sys.argv), (8, [], 0)
)
READ_OFFSET = READ_INDEX * CHUNK_BYTES
TREE_COUNTS = (0, 200) if READ_OFFSET else (0, 300, 3000)
# The lookup counter covers only the first chunk. Each tree that a read searches costs at least one block read.
COUNTER_NAME = "logmerge_block_reads_total" if READ_OFFSET else "logmerge_client_lookup_log_trees_total"
MAX_EXPECTED_TREE_READS = 10


def read_counter(port, name):
    connection = http.client.HTTPConnection("127.0.0.1", port)
    connection.request("GET", "/metrics")
    lines = connection.getresponse().read().decode().splitlines()
    return next(int(float(line.split()[1])) for line in lines if line.startswith(f"{name} "))


def measure_cold_read(cluster, directory, file_name, port):
    """Return the seconds and the log trees that a new mount needs for 100 bytes at READ_OFFSET of file_name."""
    mount_point = f"{directory}/reader-{port}"
    os.mkdir(mount_point)
    process = subprocess.Popen(
        [
            cluster.binary,
            "--config",
            f"{cluster.directory}/cluster.toml",
            "mount",
            mount_point,
            "--metrics-address",
            f"127.0.0.1:{port}",
        ],
        stderr=subprocess.DEVNULL,
    )
    while not os.path.ismount(mount_point):
        time.sleep(0.1)
    os.stat(f"{mount_point}/{file_name}")
    initial_count = read_counter(port, COUNTER_NAME)
    start_time = time.monotonic()
    with open(f"{mount_point}/{file_name}", "rb", buffering=0) as file:
        file.seek(READ_OFFSET)
        file.read(100)
    duration = time.monotonic() - start_time
    tree_read_count = read_counter(port, COUNTER_NAME) - initial_count
    process.terminate()
    process.wait()
    return duration, tree_read_count


def run_test(binary, directory, is_control):
    # With these settings each fsync starts a tree, as the commits of many clients would.
    options = ["--set=log_tree_limit=1KiB", "--set=intent_record_limit=0"]
    cluster = LocalCluster(binary, directory, *options, mount_count=1)
    mount_point = cluster.get_mount_point(0)
    for name in ("log", "other"):
        with open(f"{mount_point}/{name}", "wb") as file:
            file.write(os.urandom(CHUNK_COUNT * CHUNK_BYTES))
            file.flush()
            os.fsync(file.fileno())
    cluster.run_admin("merge", "wait")
    cluster.run_admin("merge", "pause")
    # The restart empties every cache.
    subprocess.run([binary, "cluster", "down", cluster.directory], check=True, stdout=subprocess.DEVNULL)
    cluster.start_nodes()

    changed_path = f"{mount_point}/{'other' if is_control else 'log'}"
    descriptor = os.open(changed_path, os.O_WRONLY | os.O_APPEND)
    commit_count, results = 0, []
    for port, tree_count in enumerate(TREE_COUNTS, 9000):
        while commit_count < tree_count:
            os.write(descriptor, b"one line of a job log\n")
            for chunk_index in OVERWRITTEN_INDEXES:
                with open(changed_path, "r+b") as file:
                    file.seek(chunk_index * CHUNK_BYTES)
                    file.write(b"x")
            with open(f"{mount_point}/output-{commit_count}", "wb") as file:
                file.write(os.urandom(1100))
            os.fsync(descriptor)
            commit_count += 1
        duration, tree_read_count = measure_cold_read(cluster, directory, "log", port)
        results.append(
            f"backlog_trees={cluster.get_status()['backlog']['trees']}: "
            f"{COUNTER_NAME}={tree_read_count} in {duration * 1000:.0f} ms"
        )
    print(f"expected: at most {MAX_EXPECTED_TREE_READS} log trees are read at any backlog")
    print(f"actual:   {'; '.join(results)}")
    return int(tree_read_count > MAX_EXPECTED_TREE_READS)


# On a busy disk, 3,000 sequential commits take minutes.
run_scenario(run_test, uses_tmpfs=True)
