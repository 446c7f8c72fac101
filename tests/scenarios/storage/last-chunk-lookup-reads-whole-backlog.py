"""A cold read of the end of a file opens every log tree that appended to it."""

from fixture.isolation import run_variant

run_variant("storage/lookup-reads-whole-backlog", "--last-chunk")
