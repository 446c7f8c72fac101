"""A writev that the kernel splits has the same result and effect as on tmpfs, also if it is cut short.

Usage: SCRIPT LOGMERGE_BINARY
"""

import ctypes
import mmap
import os
import resource
import signal
from pathlib import Path

from fixture.files import libc, write_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_cluster
from fixture.processes import start_child

BUFFERS = [bytes([index % 251]) * 16 for index in range(1000)]
EQUAL_BUFFERS = [b"x" * 16] * 1024


def write_at_size_limit(descriptor: int) -> int:
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (10_000, 10_000))
    return os.writev(descriptor, BUFFERS)


def write_from_protected_page(descriptor: int) -> int:
    """The readable buffers fill two pages, so that tmpfs copies all of them."""
    memory = mmap.mmap(-1, 3 * mmap.PAGESIZE)
    memory[:] = b"y" * len(memory)
    address = ctypes.addressof(ctypes.c_char.from_buffer(memory))
    libc.mprotect(ctypes.c_void_p(address + 2 * mmap.PAGESIZE), mmap.PAGESIZE, 0)
    view, length = memoryview(memory), mmap.PAGESIZE // 256
    return os.writev(descriptor, [view[start : start + length] for start in range(0, len(view), length)])


def write_from_own_mapping(descriptor: int) -> int:
    os.writev(descriptor, BUFFERS)
    view = memoryview(mmap.mmap(descriptor, 16_000))
    return os.pwritev(descriptor, [view[start : start + 16] for start in range(0, 16_000, 16)], 20_000)


CASES = {
    "position": (os.O_WRONLY, lambda descriptor: [os.writev(descriptor, EQUAL_BUFFERS) for _ in range(3)]),
    "append": (
        os.O_RDWR | os.O_APPEND,
        lambda descriptor: [os.writev(descriptor, BUFFERS) for _ in range(3)],
    ),
    "append-flag": (os.O_WRONLY, lambda descriptor: os.pwritev(descriptor, BUFFERS, 5, os.RWF_APPEND)),
    "overlap": (os.O_RDWR, lambda descriptor: [os.pwritev(descriptor, BUFFERS, 4096 * n) for n in range(3)]),
    "short-last-part": (os.O_WRONLY | os.O_DSYNC, lambda descriptor: os.writev(descriptor, BUFFERS[:257])),
    "one-mebibyte": (os.O_WRONLY, lambda descriptor: os.writev(descriptor, [b"z" * 1024] * 1024)),
    "over-one-mebibyte": (os.O_WRONLY, lambda descriptor: os.writev(descriptor, [b"z" * 1500] * 1024)),
    "size-limit": (os.O_WRONLY, write_at_size_limit),
    "protected-page": (os.O_WRONLY, write_from_protected_page),
    "own-mapping": (os.O_RDWR, write_from_own_mapping),
}


def run_case(name: str, writer_root: Path, reader_root: Path) -> tuple:
    flags, function = CASES[name]
    write_file(reader_root / name, b"head")

    def write_and_seek() -> tuple:
        descriptor = os.open(writer_root / name, flags)
        result = function(descriptor)
        return result, os.lseek(descriptor, 0, os.SEEK_CUR), os.lseek(descriptor, 0, os.SEEK_END)

    return start_child(write_and_seek)(), (reader_root / name).read_bytes()


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    local, remote = map(Path, start_cluster(directory))
    failure_count = 0
    for name in CASES:
        expected, actual = run_case(name, directory, directory), run_case(name, local, remote)
        print(f"{name}: expected={expected[0]} actual={actual[0]} has_same_data={expected[1] == actual[1]}")
        failure_count += expected != actual
    return failure_count > 0


run_scenario(run_test, timeout=90, uses_tmpfs=True)
