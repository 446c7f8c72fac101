"""Two of three mounts lose a new leader, and one of them a follower too. Neither may be fenced.

Usage: SCRIPT LOGMERGE_BINARY [--control]
"""

from fixture.isolation import run_variant

run_variant("consensus/staggered-majority-is-fenced", "--tie")
