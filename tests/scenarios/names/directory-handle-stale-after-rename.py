"""open_by_handle_at fails with ESTALE for a directory that the kernel has evicted."""

from fixture.isolation import run_variant

run_variant("names/file-handle-stale-after-rename", "--directory")
