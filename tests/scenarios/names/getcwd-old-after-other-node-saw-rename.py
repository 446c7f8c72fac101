"""While a directory's rename is running, getcwd returns the old name after another node has found the new one.

Usage: SCRIPT LOGMERGE_BINARY [--control]
--control calls getcwd only after the rename has returned. No fault occurs.
"""

import os
from collections import Counter
from functools import partial
from pathlib import Path

from fixture.files import try_call
from fixture.isolation import run_scenario
from fixture.local_cluster import start_cluster
from fixture.processes import start_child

ROUND_COUNT = 100


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    local, renamer, observer = start_cluster(directory, 3)
    os.mkdir(f"{local}/0")
    os.chdir(f"{local}/0")
    counts: Counter[str] = Counter()
    for index in range(ROUND_COUNT):
        old_name, new_name = str(index), str(index + 1)
        wait_for_rename = start_child(partial(os.rename, f"{renamer}/{old_name}", f"{renamer}/{new_name}"))
        while new_name not in os.listdir(observer):
            pass
        if is_control:
            wait_for_rename()
        name = os.path.basename(try_call(os.getcwd))
        counts[{old_name: "old", new_name: "new"}.get(name, name)] += 1
        if not is_control:
            wait_for_rename()
    print(f"expected: no old name after a listing has shown the new one\nactual:   {dict(counts)}")
    return counts["old"] > 0


run_scenario(run_test, timeout=90, uses_tmpfs=True)
