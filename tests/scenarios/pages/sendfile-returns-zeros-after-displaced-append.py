"""One node appends to logs and copies them with sendfile, while another node truncates them to 0. No copy may have a zero byte.

--control leaves the truncations out.
"""

import mmap
import os
import random
import time

from fixture.files import write_file
from fixture.isolation import run_scenario
from fixture.local_cluster import start_cluster
from fixture.processes import log_message, start_process, wait_for_exit

FILE_COUNT, DURATION_SECONDS, COPY_BYTES = 8, 25, 30_000


def test(binary, directory, is_control):
    local_mount, remote_mount = start_cluster(directory)
    deadline, failure_flags = time.monotonic() + DURATION_SECONDS, mmap.mmap(-1, FILE_COUNT)

    def repeat_call(function, mount_point, index, flags):
        descriptor = os.open(f"{mount_point}/{index}", flags)
        while time.monotonic() < deadline and not failure_flags[index]:
            function(descriptor, index)
            if random.random() < 0.2:
                time.sleep(random.random() * 0.002)

    def append_record(descriptor, _):
        os.write(descriptor, b"y" * random.choice([100, 3000, 9000]))
        time.sleep(random.choice([0, 0.001, 0.005]))

    def truncate_file(descriptor, _):
        os.fstat(descriptor) if is_control else os.ftruncate(descriptor, 0)
        time.sleep(0.005)

    def check_copy(descriptor, index):
        if random.random() < 0.2:
            os.fstat(descriptor)
        copy = os.memfd_create("copy")
        contents = os.pread(copy, os.sendfile(copy, descriptor, 0, COPY_BYTES), 0)
        os.close(copy)
        if 0 in contents:
            failure_flags[index] = 1
            log_message(f"file={index} copied_bytes={len(contents)} first_zero_offset={contents.index(0)}")

    process_ids = []
    for index in range(FILE_COUNT):
        write_file(f"{local_mount}/{index}", b"x" * 100)
        process_ids += [
            start_process(repeat_call, append_record, local_mount, index, os.O_WRONLY | os.O_APPEND),
            start_process(repeat_call, truncate_file, remote_mount, index, os.O_WRONLY),
            start_process(repeat_call, check_copy, local_mount, index, os.O_RDONLY),
        ]
    exit_statuses = {wait_for_exit(process_id, DURATION_SECONDS + 15) for process_id in process_ids}
    failure_count = failure_flags[:].count(1)
    print(
        f"expected: no copy has zeros\nactual:   {failure_count} of {FILE_COUNT} files had one ({exit_statuses=})"
    )
    return failure_count > 0


run_scenario(test, timeout=80, uses_tmpfs=True)
