# With many open files, the watchdog finished after the fence

A tester (a model) showed it with `known/k9-late-watchdog-false-end-of-file`, which is also its test.

It was known as K9. With 90,000 open files and a lease of 3 s, `sendfile` on a stopped mount reported the end of a file that another node had extended.

One thread raised all sizes. Up to 65 now do, and the script passes on 32 cores. **This narrows the defect and does not remove it**: the work still grows with the
open files, and the margin does not.

A bound needs the mount to make sizes unbounded in advance, or the leader to delay the fence by the number of open files. Neither was built, and neither helps if the watchdog does not run.

A busy host has the same effect. At a load average of 200, `cached_page_among_32768_locked_pages_is_dropped` and `mount_under_a_debugger_is_killed_if_it_has_modified_pages` each failed 1 of 3 runs.
The watchdog now runs at nice -20 where that is permitted, and each then passed 10 of 10 at a higher load.
