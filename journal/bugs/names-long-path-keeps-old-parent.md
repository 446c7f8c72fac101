# `..` stayed old after a remote move to a path longer than `PATH_MAX`

A tester (a model) showed it with `names/long-path-keeps-old-parent`, which is also its test.

The mount passed the whole new path to one `statx`. Its thread now changes its own working directory every 3 KiB (`directories/dentry_paths.rs`).
