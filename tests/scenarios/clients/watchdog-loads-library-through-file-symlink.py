"""If a local directory of LD_LIBRARY_PATH has a symlink to a library of the mount, the watchdog maps it, and unmounts fail with EBUSY."""

from fixture.isolation import run_variant

run_variant("clients/watchdog-loads-library-through-symlink", "--file-symlink")
