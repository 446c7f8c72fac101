"""After an eviction has discarded a copy, another node removes its input.

Usage: SCRIPT LOGMERGE_BINARY [--control]
"""

from fixture.isolation import run_variant

run_variant("clients/other-session-removes-input", "--other-node", "--evict")
