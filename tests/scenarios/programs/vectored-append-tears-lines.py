"""A small `writev` with over 256 buffers is not atomic, so appends from several mounts tear each other's lines.

Usage: vectored-append-tears-lines.py BINARY [--control]
No fault is injected. Needs Node.js, whose write streams pass their queued chunks to one `writev`.
The control has 100 buffers in each call.
"""

import mmap
import multiprocessing
import os
import re
import subprocess
from collections.abc import Sequence
from pathlib import Path

from fixture.isolation import IS_CONTROL, run_scenario
from fixture.local_cluster import start_small_cluster

BUFFER_COUNT = 100 if IS_CONTROL else 600
BURST_COUNT = 300
NODE_PROGRAM = f"""
const stream = require('fs').createWriteStream('node.log', {{flags: 'a'}});
(async () => {{
  for (let burst = 0; burst < {BURST_COUNT}; burst++) {{
    for (let line = 1; line < {BUFFER_COUNT}; line++) stream.write(`<${{process.argv[1].repeat(90)}}>\\n`);
    await new Promise(resolve => stream.write(`<${{process.argv[1].repeat(90)}}>\\n`, resolve));
  }}
}})();
"""


def append_records(path: Path, letter: bytes) -> None:
    """Append records of 4 * BUFFER_COUNT bytes. All buffers of a record are in one page."""
    page = mmap.mmap(-1, 4096)
    page.write(letter * (4 * BUFFER_COUNT - 1) + b"\n")
    buffers = [memoryview(page)[offset : offset + 4] for offset in range(0, 4 * BUFFER_COUNT, 4)]
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    for _ in range(BURST_COUNT):
        assert os.writev(descriptor, buffers) == 4 * BUFFER_COUNT


def count_torn_lines(directories: Sequence[Path]) -> dict[str, int]:
    nodes = [
        subprocess.Popen(["node", "-e", NODE_PROGRAM, letter], cwd=directory)
        for directory, letter in zip(directories, "abc")
    ]
    writers = [
        multiprocessing.Process(target=append_records, args=[directory / "records", letter.encode()])
        for directory, letter in zip(directories, "abc")
    ]
    for writer in writers:
        writer.start()
    for writer in writers:
        writer.join()
    if any(node.wait() for node in nodes) or any(writer.exitcode for writer in writers):
        raise RuntimeError("a writer failed")
    patterns = {"node.log": r"<(.)\1{89}>", "records": r"(.)\1{%d}" % (4 * BUFFER_COUNT - 2)}
    return {
        name: sum(
            not re.fullmatch(pattern, line) for line in (directories[0] / name).read_text().splitlines()
        )
        for name, pattern in patterns.items()
    }


def main(binary, work_directory, is_control):
    expected = count_torn_lines([work_directory] * 3)
    actual = count_torn_lines(start_small_cluster(binary, work_directory).mounts)
    print(f"expected torn lines (local disk): {expected}\nactual: {actual}")
    return int(expected != actual)


run_scenario(main)
