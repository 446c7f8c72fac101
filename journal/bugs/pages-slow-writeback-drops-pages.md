# On a starved host, a writeback drops a mapping's pages

A stress run by a developer (a model) found it. With `commit_interval=10ms` and a load average of 400, `posix::mappings::stat_open_and_read_after_a_write_drop_no_mapped_page` failed 3 of 13 runs.
It has not failed at the default interval. No answer was wrong, and the cost is a page fault.

The thread that calls `sync_file_range` has an eighth of a lease to open the file, since it may be waiting for the request that needs the writeback. After that, the mount drops the pages instead.

An attempt applied that timeout only to a thread that stayed in one sleep. It failed 5 of 18 runs at eight copies on one core, and was discarded.
