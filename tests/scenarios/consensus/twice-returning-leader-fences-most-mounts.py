"""A server that most mounts cannot reach becomes the leader for the third time, and fences them.

Usage: SCRIPT LOGMERGE_BINARY [--control]
"""

from fixture.isolation import run_variant

run_variant("consensus/returning-leader-fences-most-mounts", "--twice")
