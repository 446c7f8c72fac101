"""The crash of a mount leaves a part of a vectored AIO write committed."""

from fixture.isolation import run_variant

run_variant("clients/crash-commits-partial-writev", "--aio")
