"""Once an overlay with index=on is mounted again with a cold cache, the copy of a lower file with two links fails with ESTALE.

Usage: SCRIPT LOGMERGE_BINARY [--control]
"""

from fixture.isolation import run_variant

run_variant("names/overlay-copied-file-estale-after-remount", "--link")
