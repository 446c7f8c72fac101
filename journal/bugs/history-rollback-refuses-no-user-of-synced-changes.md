# A rollback took back a synced output, and the job then removed its input

A tester (a model) found it with `history/rollback-refuses-no-user-of-synced-changes`, in 3 of 3 runs.

**Cause.** Only uncommitted changes caused a refusal.

**Fix.** At a client's return, the leader says whether a rollback has removed the last Raft position that it has seen, or a discard of lost metadata has followed its registration. The mount then refuses every uid that has changed anything through it.
The first version refused after every rollback, also one that lost nothing, and `recover_continues_with_one_server_and_admits_empty_replacements` failed.
Telling the uids apart was rejected: a discard does not know whose items it drops, and sequences do not order the commits of different clients.

**Test.** The script. **Cost.** Such a mount needs `logmerge resume`, also for the uids whose own changes were kept.
