# After a fence, `cp a b && rm a` lost both files

Known as K13; a tester (a model) wrote `clients/copy-then-remove-loses-both`. Only the thread that had lost a change was refused a removal, and `rm` is another process.

| Option | Outcome |
|---|---|
| Fail the removals that were waiting at the fence | Misses an `rm` that starts later, or that waits in a lookup |
| Fail the first removal of each process | `rm -r` continues after an error, and would remove all but one file |
| Refuse every change on the mount until an operator acknowledges the loss | One job's loss would end every other job of the node |
| **Refuse renames and removals in the session of a process that lost a change** | Kept. They fail for a minute after the first refusal, however late that comes |

A process itself is refused once, on whichever thread. Its guard ends when its `fsync` reports the loss, or a forwarded `syncfs` in its session does.

Two leads without a script were fixed with it. A lost rename counted only for its directories, so `fsync` of the file succeeded in another process. And an `O_SYNC` write
reported an earlier loss after it had taken effect; it now reports that first.

Tests: the script, `recursive_removal_after_a_lost_copy_removes_nothing_in_that_session`, `sync_of_a_file_whose_rename_was_lost_fails_for_another_caller` and
`synchronous_append_that_reports_an_earlier_loss_has_no_effect`.

Cost: unrelated removals in that session fail during that minute.

**Not covered:** a removal from another session or node, as with two `ssh` commands, and an input that is overwritten or truncated instead of removed.

[A later fix](clients-other-session-removes-input.md) extends the guard to the whole mount, and to overwrites.
