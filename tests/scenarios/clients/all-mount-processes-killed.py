"""On older kernels, calls hang until `umount -f` if all three processes of a mount are killed past its lease.

Usage: all-mount-processes-killed.py LOGMERGE_BINARY [--control]
"""

from fixture.isolation import run_variant

run_variant("clients/killed-mount-and-watchdog-hang", "--kill-abort-process")
