"""`status` does not show that an idle mount cannot reach a store which was added after its start."""

from fixture.isolation import run_variant

run_variant("operator/moved-store-reported-unreachable", "--added")
