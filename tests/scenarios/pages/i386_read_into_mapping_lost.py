"""A 32-bit program's read into a shared mapping is lost. Needs gcc and x86-64."""

from fixture.isolation import run_variant

run_variant("pages/read_into_mapping_lost", "--i386")
