# After a fence, another login session removed the input of a lost copy

Script: `clients/other-session-removes-input`. Found while fixing [clients/copy-then-remove-loses-both](clients-copy-then-remove-loses-both.md).

**Cause.** `cp` exits 0 before its commit. The first fix guessed which later removals depended on it, by their login session.

**Fix.** The guard covers every other process of the mount. It also refuses to overwrite, truncate or punch a file that is older than the fence.

**Cost.** Unrelated jobs of that node get `EIO` for those calls, for a minute after the first.

**Tests.** The script, which now copies before the partition so that its set-up has no time limit, `recursive_removal_after_a_lost_copy_removes_nothing_in_any_session` and
`input_of_a_lost_copy_cannot_be_overwritten_but_a_new_file_can`.

[Other nodes](clients-other-node-removes-input.md) and [the process itself](clients-process-overwrites-own-input.md) have their own entries.
