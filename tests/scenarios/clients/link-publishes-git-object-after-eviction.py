"""link(2) must not publish a git object whose writes an eviction has discarded.

Usage: SCRIPT LOGMERGE_BINARY [--control]
"""

from fixture.isolation import run_variant

run_variant("clients/link-publishes-truncated-git-object", "--evict")
