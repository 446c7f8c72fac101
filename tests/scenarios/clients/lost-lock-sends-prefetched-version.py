"""A reader that lost its shared lock in a fence sends another node's later version, which posix_fadvise has cached."""

from fixture.isolation import run_variant

run_variant("clients/lost-lock-reads-new-version", "--prefetch")
