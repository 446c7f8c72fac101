"""Runs k36-detached-mount-raises-sigbus on the file's partial last page.

Usage: k36-last-page-raises-sigbus.py LOGMERGE_BINARY [--control]
"""

from fixture.isolation import run_variant

run_variant("known/k36-detached-mount-raises-sigbus", "--last-page")
