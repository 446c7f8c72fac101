"""Once an overlay is mounted again with a cold cache, a copied file has another inode number.

Usage: SCRIPT LOGMERGE_BINARY [--control]
"""

from fixture.isolation import run_variant

run_variant("names/overlay-copied-file-estale-after-remount", "--inode-number")
