"""Runs forced-umount-keeps-old-data on a page that is mapped twice.

Usage: forced-umount-keeps-shared-page.py LOGMERGE [--control]
"""

from fixture.isolation import run_variant

run_variant("history/forced-umount-keeps-old-data", "--map-twice")
