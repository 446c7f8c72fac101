"""`cp a b && rm a` must keep `a` if an eviction has discarded `b`.

Usage: SCRIPT LOGMERGE_BINARY [--control]
"""

from fixture.isolation import run_variant

run_variant("clients/copy-then-remove-loses-both", "--evict")
