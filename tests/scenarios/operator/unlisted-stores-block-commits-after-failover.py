"""Stores whose addresses a new leader's cluster.toml lacks, and that cannot connect to it, block every commit.

Usage: SCRIPT LOGMERGE_BINARY [--control]
"""

from fixture.isolation import run_variant

run_variant("operator/moved-stores-block-commits-after-failover", "--old-config")
