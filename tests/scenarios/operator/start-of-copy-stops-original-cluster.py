"""The start of a restored copy must not stop an idle original cluster. Usage: SCRIPT LOGMERGE_BINARY [--control]"""

from fixture.isolation import run_variant

run_variant("operator/rollback-of-copy-stops-original-cluster", "--idle")
