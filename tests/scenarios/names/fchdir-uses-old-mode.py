"""On a directory that its mount cannot refresh, the first check through a descriptor can use an old mode."""

from fixture.isolation import run_variant

run_variant("names/open-uses-old-mode", "--fchdir")
