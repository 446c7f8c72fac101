"""A directory that loses its name in a discard is in lost+found, with its files.

Usage: SCRIPT LOGMERGE_BINARY [--control]
"""

from fixture.isolation import run_variant

run_variant("operator/nameless-file-keeps-cluster-degraded", "--directory")
