# SIGTERM discarded modified pages, and the mount exited with 0

Found by a tester (a model) with `pages/sigterm_drops_mapped_stores`: a quarter to a half of 128 MiB was lost while the stores paused for 15 s.

The shutdown waited one lease for the invalidation of open files, and ignored the timeout. It now waits while any file has pages that a mapping can have modified, under the
progress deadline of `--shutdown-timeout`. If that passes, it names the files and exits with 1.

Test: the script. Cost: if a READ of such a file waits during an outage, the exit takes the whole timeout and fails, even if no page is modified.
