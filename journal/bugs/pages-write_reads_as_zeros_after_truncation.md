# `sendfile` returned zeros after an append raced a remote truncation

Script: `pages/write_reads_as_zeros_after_truncation`, by a tester (a model). `posix::sizes::remote_truncation_does_not_zero_a_later_write` failed now and then for the same reason.

**How it showed.** After every call had returned, `sendfile` gave 4,086 zeros, the rest of the page after the 10 bytes that the truncation kept.

**Cause.** On Linux 7.3, a direct write that extends a file from inside its last page drops that page before it raises `i_size` (`fuse_dio_update_attr`). If a READ
that a release holds back has locked the page, the writer sleeps there. The mount took a sleep for a page as proof that the reply had been applied, and a release did not wait for
an extension anyway. So the order was: release, remote truncation, restoration to 10 bytes, the READ's reply, and only then the writer's raise to its old end.

The source of that kernel was not available, and in the newest that was, the raise comes first. A FUSE server of 40 lines that delays chosen replies showed the order
in the writer's stack, and showed that the wait moves after the raise if `i_size` already covers the write. Wrong guess: the report blamed the thread that zeros the last page.

**Fix.** An extending direct write to a file that is open for reading raises the kernel's size itself, by a notification, while it still holds back the fills (`FileChange::publish_size`).
For any other extension of reachable pages, a release waits until it is applied, and a sleep for a page is no proof.

Rejected: making the READ wait for the writer, who on 7.3 waits for that READ.

**A second cause.** The test then passed 48 of 48 runs at 12 at a time, but failed 2 of the next 29 at a load average of 300. An append that has read its offset before the truncation raises `i_size` to that offset
plus its length, whenever its thread next runs. A restoration waited only 50 ms for it, since it may be waiting for a page. It now goes on waiting while the thread is runnable.

Wrong guesses: a reader that sleeps while it holds the padded page, and a late invalidation in legacy mode. More load alone gave no failure in 100,000 rounds. A real-time thread on the writers' core gave one in each of two runs, and a trace of the file's state showed the timeout.

**Test.** The script, the test above, and `pages/delayed_append_exposes_zeros` for the second cause. Without the fix that one failed 1 of 3 runs.

**Cost.** Three notifications and a thread switch for each extending write to a file that its node has open for reading. About 2 ms more if a READ has locked the last page.
