# Readahead of 3,000 changed files hung a mount

Script: `pages/readahead_of_many_files_hangs_mount`, by a tester (a model), which is also the test. See [the account of its cause and fix](stress-blocking-pool-deadlock.md).
