"""A reader's open on the writer's node exposes a part of a vectored AIO write."""

from fixture.isolation import run_variant

run_variant("clients/open-exposes-partial-writev", "--aio")
