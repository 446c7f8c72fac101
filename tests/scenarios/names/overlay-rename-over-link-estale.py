"""On overlayfs, a rename over a hard link fails with ESTALE once another file has that file's first name."""

from fixture.isolation import run_variant

run_variant("names/overlay-backup-link-unusable", "--replace-link")
