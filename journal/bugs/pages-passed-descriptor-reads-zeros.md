# A cached read through a passed descriptor returned zeros past the old end

Script: `pages/passed-descriptor-reads-zeros`. [Known from the source](../kernel-file-size.md#races-in-the-kernel); a tester (a model) reproduced it, probably on Linux 6.18. It does not fail on 7.3.

**Cause.** A reader finds the padded last page and then reads `i_size`. An append waits for the threads that may be in between, but only for those that the mount knows. A process that had received
its descriptor, and whose reads the kernel answered from cached attributes, had sent no request.

**Fix, for `read`.** Attributes no longer get a TTL, so each cached `read` sends a GETATTR, which adds its thread to the grace period. The list of 64 such threads now evicts the least recent
caller instead of the first. The grace period over all threads of the host, which served only cached attributes, is gone.

`sendfile` and `splice` send no request for a cached page, and have [their own fix](pages-passed-descriptor-sends-zeros.md).

**Test.** `posix::padding::append_waits_for_a_reader_that_is_no_descendant_of_an_opener`.

**That test was flaky, and failed in CI.** 7 of 150 concurrent copies failed, each in round 0 and never with `--legacy-kernel`. Its set-up wrote the file and opened the reader on one mount. A RELEASE is
asynchronous, so the mount could still count the writer, and gave the reader direct I/O. No page was cached, so the append rightly waited for nobody. Another mount now writes the file, and 300 of 300 copies pass. The assertion is unchanged.
