"""`stat` shows the old size while a truncation that another node has seen waits for the CPU."""

from fixture.isolation import run_variant

run_variant("names/changing-mount-answers-from-cache", "--busy", "truncate")
