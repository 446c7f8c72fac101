"""With --local-posix-locks too, a full file system reverts SQLite's WAL index, and synced transactions vanish."""

from fixture.isolation import run_variant

run_variant("pages/full-file-system-reverts-wal-index", "--mount-option=--local-posix-locks")
