"""A lock of another byte counts as a replacement of a lost lock, so the holder's child overwrites synced data."""

from fixture.isolation import run_variant

run_variant("clients/shared-lock-ends-descendant-guard", "--other-range")
