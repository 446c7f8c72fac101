"""Servers and stores that restart with their new credentials keep serving a mount that has not switched."""

from fixture.isolation import run_variant

run_variant("operator/rotation-has-no-deadline", "--restart")
