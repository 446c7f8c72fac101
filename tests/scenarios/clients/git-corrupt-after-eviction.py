"""git commit must leave a branch that can be cloned if an eviction has discarded its tree object.

Usage: SCRIPT LOGMERGE_BINARY [--control]
"""

from fixture.isolation import run_variant

run_variant("clients/git-corrupt-after-fence", "--evict")
