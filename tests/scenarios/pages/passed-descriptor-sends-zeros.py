"""`sendfile` of a descriptor that came through a socket returns zeros if it is interrupted during an append.

Usage: passed-descriptor-sends-zeros.py LOGMERGE_BINARY [--control]
"""

from fixture.isolation import run_variant

run_variant("pages/passed-descriptor-reads-zeros", "--sendfile")
