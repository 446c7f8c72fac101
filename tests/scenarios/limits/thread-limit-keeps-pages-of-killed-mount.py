"""A watchdog that cannot create a thread drops the pages of its killed mount."""

from fixture.isolation import run_variant

run_variant("limits/thread-limit-aborts-mount-and-keeps-old-pages", "--kill")
