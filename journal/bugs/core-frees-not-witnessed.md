# Open: stores free blocks that only they know to be dead

A model found it by reading. Expected failure: the ignored test `no_published_block_is_freed_before_the_witnesses_have_recorded_that`.

**Cause.** A store records the log's position before it drops a block, but no other store has to. Let a block's three stores stay down after a crash, and all servers start on copies from under 0.5 s before it.
With seven or more stores, the others can confirm that log, which refers to the freed block. The servers stop when one of the three returns.

**Failed attempt.** The leader answered that store's request for the position only when the witnesses had it too. `repeated_commit_attempts_do_not_fill_the_only_writable_store` then failed: while two of three stores were failing, the third
could not drop the blocks of failed commit attempts, and held 8.4 MB against a limit of 4 MiB. It was undone.

**Left to try.** Wait only for frees of published blocks. No log refers to the others, but the ledger's answers do not tell the two apart.
