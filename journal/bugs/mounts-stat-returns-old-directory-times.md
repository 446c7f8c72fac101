# A racing `stat` returns a directory's old times

**Open.** A test [found it](../name-cache.md#what-remains). The ignored test `stat_that_overlaps_the_reply_to_another_thread_returns_the_new_time` shows it on Linux 7.3. On 6.18.44, on a loaded host, a similar program saw no
old time in 47,149 changes with release 0.5.0.

**Cause.** In the source of 7.3.11, `fuse_change_attributes_common` clears `inval_mask`, sets `i_time` and only then stores the times. `stat` takes no lock. No notification resets `i_time`.

## An attempt, built and not merged

1. A directory that has changed within the last TTL gets none.
2. A directory's record starts with an invalidation and without a TTL. A thread's second request is newer than that invalidation, so the kernel has the times once that reply is confirmed. Only then does a reply have a TTL.
3. After an invalidation, the kernel is made to discard each reply until the old TTL has run out, unless the times are unchanged.

That replaces `ReportedTimes`, and with it the eviction between inode numbers that are equal modulo 4,093. With it, `attributes_under_constant_stat_follow_local_and_remote_changes` passed once without its lock, the ignored test
passed 20,000 rounds, and a test with the fake kernel showed the three rules.

| FUSE requests, Linux 6.18 | Budget today | Measured with the attempt |
|---|---|---|
| Create, write, rename and unlink, by root | 18, or 15 if only one thread uses the directory | 20.1 |
| The same by an ordinary user | 22, or 19 | 24.1 |
| `mkdir` and `rmdir`, by root | 9, or 7 | 9.0 |
| Calls that change no directory | | Unchanged |

From Linux 7.2 a change keeps the cached mode, so the budget there is 12. The attempt would send the same 20.

It was not merged for these reasons:

- Several tests of the caches create a directory and expect it to have a TTL at once. They would pass without exercising one, so each needs a wait first. The guests and the rest of the suite were not run.
- It leaves the same race for a reply that the kernel must apply: that of a SETATTR or a permission refresh, within one TTL of another change. Delaying those would add up to 0.5 s for each directory to `rsync` or `setfacl -R` (on paper).

| Rejected on paper | Reason |
|---|---|
| The mount's own `statx` before the reply to each change | 18 requests, and a thread switch for each change. It could close the SETATTR case if it ran only at a directory's first change |
| A short TTL within one system call | A jiffy outlasts many changes |
| A field that replies leave invalid, so that only `stat` sends a request | Only `STATX_BTIME` is one, and `stat` does not ask for it |
