# An `io_uring` read overwrote the mapped buffer of an earlier read

Script and test: `pages/io-uring-close-overwrites-old-buffer`. A tester (a model) found it in f235582, [an attempted fix](pages-io_uring_read_into_mapping_lost.md), in 3 of 3 runs. No release had it.

**How it showed.** Another thread closed the descriptor of a waiting read into private memory. Its data also replaced the synced contents of a mapped file, and no call failed.

**Cause.** The mount looked for the read among the ring's entries by their descriptors. The running one no longer matched, and a completed one of the same bytes did.

**Fix.** That attempt was undone. The mount stores nothing for an `io_uring` read.

**Cost.** The loss that the attempt had narrowed is back.
