# The library returned its retryable error after a partial write

Found by a tester (a model) with `programs/library-retryable-partial-write`: the retry of an 8 MiB append duplicated up to 7 MiB.

`append`, `write_at`, `punch_hole` and `FileSystem::write` run several operations, and passed on the `BacklogFull` of a later one. Once a call has had an effect it now waits for
admission. A non-retryable error with a count was rejected: `write` has already truncated the file by then.

The first version also waited after `write` had only created its file. A loop of small writes then never saw the error, which hung a simulation scenario. That case returns the error again,
and leaves the empty file.

The script keeps merging paused until it sees the error, so it cannot run against a call that waits. Its replacement is
`write_that_reaches_the_backlog_limit_after_its_first_part_waits_for_admission`.
`write_that_is_refused_at_the_backlog_limit_leaves_an_existing_file_complete` covers a `write` over an existing file.

Cost: such a call waits even without `wait_for_admission`.
