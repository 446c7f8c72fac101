"""Runs forced-umount-keeps-old-data on a page that is mapped twice, of a file that is open for reading and writing.

Usage: forced-umount-keeps-writable-page.py LOGMERGE [--control]
"""

from fixture.isolation import run_variant

run_variant("history/forced-umount-keeps-old-data", "--map-twice", "--writable")
