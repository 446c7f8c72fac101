"""A reader that lost its shared lock in a fence sees another node's later version through its mapping."""

from fixture.isolation import run_variant

run_variant("clients/lost-lock-reads-new-version", "--mapping")
