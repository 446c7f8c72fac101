"""A racing `open(O_CREAT)` of a file does not discard another process's stores through a mapping of that file.

On the first mount a writer extends a file, stores a byte in the new page, and calls `msync`. An opener calls `open(O_CREAT)` on a
name that the second mount keeps linking to that file and removing. The opener shares its core with a task that takes 4 ms at a time.

Usage: SCRIPT LOGMERGE_BINARY [--control]
  --control  the opener omits O_CREAT
"""

import ctypes
import mmap
import os
import random
import signal
import time
from pathlib import Path

from fixture.files import check_result, libc, try_call
from fixture.isolation import run_scenario
from fixture.local_cluster import start_small_cluster
from fixture.processes import log_message, start_process, wait_for_exit
from fixture.scheduling import call_on_core, reserve_core

DURATION, PREEMPTION_DURATION = 90, 0.004
PAGE_BYTES, MAPPING_BYTES, MS_SYNC = mmap.PAGESIZE, 1 << 30, 4


def preempt_repeatedly() -> None:
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    while True:
        deadline = time.monotonic() + PREEMPTION_DURATION
        while time.monotonic() < deadline:
            pass
        time.sleep(random.uniform(0.00005, 0.0004))


def toggle_name(mount: Path) -> None:
    while True:
        try_call(os.link, mount / "data/file", mount / "names/name")
        time.sleep(random.uniform(0, PREEMPTION_DURATION))
        try_call(os.unlink, mount / "names/name")
        time.sleep(random.uniform(0, PREEMPTION_DURATION))


def open_repeatedly(mount: Path, flags: int) -> None:
    os.chdir(mount / "names")
    while True:
        if isinstance(descriptor := try_call(os.open, "name", flags), int):
            os.close(descriptor)


def store_pages(first: Path, second: Path) -> int:
    libc.mmap.restype = ctypes.c_void_p
    descriptor = os.open(first / "data/file", os.O_RDWR)
    protection = mmap.PROT_READ | mmap.PROT_WRITE
    address = libc.mmap(
        None, ctypes.c_size_t(MAPPING_BYTES), protection, mmap.MAP_SHARED, descriptor, ctypes.c_long(0)
    )
    deadline, offset = time.monotonic() + DURATION, 0
    while time.monotonic() < deadline:
        os.ftruncate(descriptor, offset + PAGE_BYTES)
        ctypes.memset(address + offset, ord("x"), 1)
        time.sleep(PREEMPTION_DURATION / 2)
        check_result(libc.msync(ctypes.c_void_p(address + offset), PAGE_BYTES, MS_SYNC))
        if os.pread(descriptor, 1, offset) != b"x":
            remote_byte = os.pread(os.open(second / "data/file", os.O_RDONLY), 1, offset)
            log_message(f"actual:   msync succeeded, and the store is lost ({offset=}, {remote_byte=})")
            return 1
        offset += PAGE_BYTES
    log_message(f"actual:   no store is lost (store_count={offset // PAGE_BYTES})")
    return 0


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    core = reserve_core()
    first, second = start_small_cluster(binary, directory, mount_count=2).mounts
    for name in ("data", "names"):
        (first / name).mkdir()
    (first / "data/file").touch()
    start_process(toggle_name, second)
    start_process(call_on_core, core, open_repeatedly, first, os.O_WRONLY | (0 if is_control else os.O_CREAT))
    preempter_id = start_process(call_on_core, core, preempt_repeatedly)
    log_message("expected: every store survives, and none raises a signal")
    exit_status = wait_for_exit(start_process(store_pages, first, second), DURATION + 30)
    os.kill(preempter_id, signal.SIGKILL)
    if exit_status == -signal.SIGBUS:
        log_message("actual:   a store below the end of the file raised SIGBUS")
    elif exit_status not in (0, 1):
        raise RuntimeError(f"the writer failed ({exit_status=})")
    return exit_status != 0


run_scenario(run_test, timeout=180, uses_tmpfs=True)
