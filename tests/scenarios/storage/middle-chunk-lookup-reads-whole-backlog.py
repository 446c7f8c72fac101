"""A cold read of the middle of a file searches every log tree that changed both ends of the file."""

from fixture.isolation import run_variant

run_variant("storage/lookup-reads-whole-backlog", "--both-ends")
