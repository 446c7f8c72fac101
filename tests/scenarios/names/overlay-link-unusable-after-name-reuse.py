"""On overlayfs, a hard link fails with ESTALE once another file has its first name."""

from fixture.isolation import run_variant

run_variant("names/overlay-closed-link-unusable", "--reuse-name")
