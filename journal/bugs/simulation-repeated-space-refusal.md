# A write got `ENOSPC` that the leader had not given

The [audit of snapshots](../audit-snapshots.md) (by a model) found it in seed 524 of the `snapshots` suite, and guessed the cause.

**Cause.** The seed still failed, with a write that took no simulated time. Only one path returns `ENOSPC` without a wait: during an invalidation, a client repeats a refusal of the last second by itself,
so that writebacks do not each wait for the leader. It did so for every call, although space may have returned.

**Fix.** Only a writeback, or a change of an inode that is being invalidated, gets the repeated refusal. The history's check is unchanged.

**Test.** `unrelated_invalidation_repeats_no_space_refusal` runs that seed. It failed on the build before the fix, which also lacked a few unrelated commits. Any change of timing can make a seed miss its trigger.

**Cost.** Other calls wait for the leader's answer, as they do without an invalidation.
