"""plocate's nightly service must not walk a mount."""

import subprocess
from pathlib import Path

from fixture.isolation import run_scenario
from fixture.loopback_cluster import start_servers_and_stores
from fixture.packaging import PACKAGING_DIRECTORY
from fixture.processes import run_command


def list_indexed_files(unit_path: Path, tree: Path) -> list[str]:
    """Runs the last ExecStart of a unit on `tree`."""
    command = unit_path.read_text().rpartition("ExecStart=")[2].splitlines()[0].split()
    database_path = tree / f"{unit_path.name}.db"
    # The scenario's own directory may be on a bind mount.
    run_command(*command, "--prune-bind-mounts=no", "--database-root", tree, "--output", database_path)
    output = subprocess.check_output(["plocate", "--database", database_path, ".marker"], text=True)
    return sorted(Path(line).name for line in output.splitlines())


def run_test(binary: str, directory: Path, _is_control: bool) -> bool:
    mount = start_servers_and_stores(binary, directory).start_mount(0)
    (directory / "local.marker").touch()
    (mount / "shared.marker").touch()
    default_names = list_indexed_files(Path("/lib/systemd/system/plocate-updatedb.service"), directory)
    assert default_names == ["local.marker", "shared.marker"], default_names
    names = list_indexed_files(PACKAGING_DIRECTORY / "plocate-updatedb.conf", directory)
    print(f"expected: names=['local.marker']\nactual:   {names=}")
    return names != ["local.marker"]


run_scenario(run_test)
