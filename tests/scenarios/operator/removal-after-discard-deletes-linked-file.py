"""After `discard-lost-metadata`, every file has a path, and the removal of one name deletes no file that has another.

One commit with removals, renames and a mkdir is lost, and another mount's later commit to the same inodes is kept.
--control loses no commit.
"""

from pathlib import Path

from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.operator_fixtures import discard_lost_metadata
from fixture.processes import require, run_shell, wait_until
from fixture.store_files import corrupt_first_new_leaf, list_records

INITIAL_SCRIPT = """mkdir -p old/moved first second outer/inner target
echo linked > linked; ln linked link; echo removed > removed; ln removed removed-link
echo moved > old/moved/file; echo cyclic > outer/file"""
LOST_SCRIPT = "rm link removed-link; mv old/moved first; mkdir created; mv outer/inner target"
KEPT_SCRIPT = """chmod 600 linked; rm removed; mv first/moved second; echo created > created/file
mv outer target/inner"""


def run_script(mount_point: Path, script: str) -> None:
    exit_status, output = run_shell(f"set -e; cd {mount_point}\n{script}\nsync -f .")
    require(exit_status == 0, f"the script failed ({script=}, {output=})")


def run_test(binary: str, directory: Path, is_control: bool) -> bool:
    settings = ["commit_interval=1h", "intent_record_limit=0"]
    cluster = start_servers_and_stores(binary, directory, mount_count=0, settings=settings)
    first_mount, second_mount = cluster.start_mount(0), cluster.start_mount(1)

    def list_block_ids() -> set[tuple[int, int]]:
        cluster.wait_for_health()
        return set(list_records(cluster.get_path("store-0")))

    run_script(first_mount, INITIAL_SCRIPT)
    cluster.check_command("merge", "wait")
    cluster.check_command("merge", "pause")
    old_block_ids = list_block_ids()
    run_script(first_mount, LOST_SCRIPT)
    lost_block_ids = list_block_ids() - old_block_ids
    run_script(second_mount, KEPT_SCRIPT)
    cluster.stop_nodes("mount-0", "mount-1")
    kept_block_ids = list_block_ids() - lost_block_ids
    cluster.stop_nodes(*cluster.stores)
    for store in [] if is_control else cluster.stores:
        corrupt_first_new_leaf(cluster.get_path(store), kept_block_ids)
    cluster.start_nodes(cluster.stores)
    cluster.check_command("merge", "resume")
    require(
        wait_until(lambda: all(store["up"] for store in cluster.get_status()["stores"]), 30),
        "the stores did not start",
    )
    discard_lost_metadata(cluster, is_control)

    mount_point = cluster.start_mount(0)
    require((mount_point / "link").exists() != is_control, "the discard has not undone the removal")
    removal_status, output = run_shell(f"cd {mount_point} && rm -rf link removed-link old first && sync -f .")
    print(f"rm: {removal_status=} {output=}")
    contents = run_shell(f"find {cluster.start_mount(1)} -type f -exec cat {{}} +")[1]
    fsck_status, fsck_output = cluster.run_admin("fsck")
    print(fsck_output)
    expected = (0, ["created", "cyclic", "linked", "moved"], 0)
    actual = (removal_status, sorted(contents.splitlines()), fsck_status)
    print(f"exit status of rm, contents of all files, exit status of fsck:\n{expected=}\n{actual=}")
    return actual != expected


run_scenario(run_test, uses_tmpfs=True)
