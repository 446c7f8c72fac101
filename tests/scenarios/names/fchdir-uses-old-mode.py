"""After another node's chmod of a directory, the first check through a descriptor must use the new mode."""

from fixture.isolation import run_variant

run_variant("names/open-uses-old-mode", "--fchdir")
