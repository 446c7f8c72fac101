# After a fence, a directory stream listed deleted files and omitted synced ones

A tester, a model, found it with `faults/readdir-uses-old-view-after-fence`, in a directory of 14,000 names.

A stream that has lost its lock reads a view plus the client's uncommitted changes, and replaces the view after each commit of the client. It detects those by `last_commit_tick`,
which a fence reset to 0. The old view then counted as current again, without the changes that had been committed.

A fence now advances that tick, which also covers a record that applied unanswered. The script and `directory_stream_does_not_return_to_an_old_view_after_a_fence` show it.
Each such stream requests one more view after a fence.
