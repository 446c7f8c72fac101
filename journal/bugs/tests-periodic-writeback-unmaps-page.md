# A test of mapped pages failed on a busy host

Found by repeating the suite under load; it has no script. `stat_open_and_read_after_a_write_drop_no_mapped_page` failed 6 of 60 runs at a load average near 400, and 5 of 60 during forced memory compaction.

**Wrong guess.** Page migration. A million migrations unmapped no page in a longer loop.

**Cause.** Log lines showed an invalidation of the whole file after a stall of about 1.3 s, at the time of the periodic writeback. That writeback falls back to an invalidation, with its TLB barrier, if its thread is slow.
So the test took a correct invalidation for one by `stat`, `open` or `read`.

**Fix.** The test runs without periodic writebacks, and checks the page after each call. **Cost.** None.
