"""After a power failure, service must resume with all servers and three of five stores, two witnesses among them."""

from fixture.files import read_file, write_synced_file
from fixture.isolation import run_scenario
from fixture.power_failure import PowerFailureCluster
from fixture.processes import run_in_child, wait_until

MOUNT_TIMEOUT = 60


def test_restart_without_two_stores(binary, directory, is_control):
    cluster = PowerFailureCluster(binary, directory, has_intent_logs=not is_control)
    path = cluster.get_mount_point(0) / "file"
    write_synced_file(path, b"contents")
    cluster.check_command("merge", "wait")
    cluster.wait_for_health()
    cluster.sync_files()
    down_indexes = cluster.restart_without_two_stores()

    is_served = wait_until(lambda: cluster.is_mounted("mount-0"), MOUNT_TIMEOUT) is not None and (
        run_in_child(lambda: int(read_file(path) != b"contents"), MOUNT_TIMEOUT) == 0
    )
    print(f"expected: a new mount reads a merged file while down_indexes={down_indexes} (is_served=True)")
    print(f"actual:   is_served={is_served} after timeout={MOUNT_TIMEOUT} s")
    return not is_served


run_scenario(test_restart_without_two_stores, timeout=220)
