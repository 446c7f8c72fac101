# On Linux 6.18, a write raised the size after another node's truncation

Found by two existing scenarios, which are its tests: `pages/write_reads_as_zeros_after_truncation` and `pages/delayed_append_exposes_zeros`. Both had passed on Linux 7.3. On 6.18.44, release 0.5.0 failed the first in 3 of 3 runs.

**How it showed.** After every call had returned, `sendfile` gave 200 or 4,086 zeros after the 10 bytes that the truncation had kept.

**Cause.** The results fit a kernel that drops the pages of every direct write before it raises `i_size` to the write's end. Its source was not read; that of 7.3.11 raises first. The [earlier fix](pages-write_reads_as_zeros_after_truncation.md)
assumed that order only for an extension, so an overwrite's wait for a page counted as the end of its call. The order was: the write's reply, the release, the remote truncation, the restoration, the READ's reply, and then the raise.

**Fix.**

- If pages are reachable, a release waits until the last write's reply is applied, and a wait for a page is no proof. READs are admitted meanwhile, and a restoration for them does not wait for such a writer.
- An append at the size before a truncation cannot be ordered that way. Before its reply, the mount answers the pending READs and lets no `read` start (`truncated_appends.rs`). A later readahead of its page fails.

**A failed attempt.** At first only a full release waited, and the scenario still failed. A trace showed a downgrade before it. The READ then needed the exclusive lock, which a running release refuses, and the cycle ended with the timeout of 1.25 s.

**A second one.** Failing readaheads alone was not enough: `posix::sizes::append_that_overlaps_a_remote_truncation_exposes_no_padding` then failed in legacy mode. In a file of one page, the reader needs the writer's page (inferred).

**What remains.** A `splice` or page fault can lock that append's page after the reply, with a READ that cannot fail. It is answered after 50 ms as before, and the size can be too large until the release that follows.
A tester (a model) showed that with `pages/sendfile-returns-zeros-after-displaced-append`, before pending READs were answered first. Since then it has passed 7 of 7 runs, but that path remains, so it is an expected failure.

**Cost.** One probe of the writer at a release. With the scenario's load and a load average of 140, a test build made 857 and 845 rounds in 15 s, and the release build of 0.5.0 made 989 and 1,028.
