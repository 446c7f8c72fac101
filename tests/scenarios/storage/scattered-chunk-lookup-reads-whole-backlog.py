"""A cold read of an unchanged chunk searches every log tree that changed over eight ranges around it."""

from fixture.isolation import run_variant

run_variant("storage/lookup-reads-whole-backlog", "--scattered")
