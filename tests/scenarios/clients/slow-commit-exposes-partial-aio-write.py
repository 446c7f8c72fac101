"""A slow commit lets a direct read see a part of a vectored AIO write."""

from fixture.isolation import run_variant

run_variant("clients/slow-commit-exposes-partial-writev", "--aio")
