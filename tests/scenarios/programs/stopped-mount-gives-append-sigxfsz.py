"""An append under a finite RLIMIT_FSIZE gets SIGXFSZ while its mount process is stopped for over a lease.

Usage: stopped-mount-gives-append-sigxfsz.py LOGMERGE_BINARY [--control]
"""

from fixture.isolation import run_variant

run_variant("programs/outage-gives-busy-appender-sigxfsz", "--stop-mount")
