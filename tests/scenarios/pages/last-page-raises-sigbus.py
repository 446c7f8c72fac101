"""Runs detached-mount-raises-sigbus on the file's partial last page.

Usage: last-page-raises-sigbus.py LOGMERGE_BINARY [--control]
"""

from fixture.isolation import run_variant

run_variant("pages/detached-mount-raises-sigbus", "--last-page")
