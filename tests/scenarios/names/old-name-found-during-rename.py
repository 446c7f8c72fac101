"""An O_PATH open finds the old name of a directory with a submount, after another node has seen that name disappear.

Usage: SCRIPT LOGMERGE_BINARY [--control]
With --control the directory has no submount.
"""

import os
from functools import partial

from fixture.files import get_result
from fixture.isolation import run_scenario
from fixture.local_cluster import start_cluster
from fixture.processes import run_command, start_child

ROUND_COUNT = 10


def open_after_rename(observed_path, local_path):
    while os.path.exists(observed_path):
        pass
    return get_result(os.open, local_path, os.O_PATH)


def run_test(binary, directory, is_control):
    local, renamer, observer = start_cluster(directory, 3)
    # The mount needs longer to look up a deep path.
    new_parent = renamer + "/parent" * 50
    os.makedirs(new_parent)
    results = []
    for index in range(ROUND_COUNT):
        name = f"old-{index}"
        os.makedirs(f"{local}/{name}/scratch")
        if not is_control:
            run_command("mount", "-t", "tmpfs", "tmpfs", f"{local}/{name}/scratch")
        get_open_result = start_child(partial(open_after_rename, f"{observer}/{name}", f"{local}/{name}"))
        os.rename(f"{renamer}/{name}", f"{new_parent}/new-{index}")
        results.append(get_open_result())
    print(f"expected: {ROUND_COUNT} times ENOENT\nactual:   {results.count('ENOENT')} times")
    return set(results) != {"ENOENT"}


run_scenario(run_test, timeout=90)
