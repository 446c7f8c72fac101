"""On overlayfs, a rename over a file from O_TMPFILE fails with ESTALE if a later one has its name in another directory."""

from fixture.isolation import run_variant

run_variant("names/overlay-rename-over-open-tmpfile-einval", "--equal-names")
