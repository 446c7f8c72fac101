"""A mount that gets its new credentials three leases late loses its file lock. Usage: SCRIPT LOGMERGE_BINARY [--control]"""

from fixture.isolation import run_variant

run_variant("operator/slow-rotation-fences-mount", "--lock")
