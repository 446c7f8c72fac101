# A `syncfs` that the kernel does not forward commits no store through a mapping

Script: `pages/syncfs_skips_mapped_stores`, an expected failure. Found while adding [synchronous commits](../synchronous-commits.md).

**Open.** `syncfs` writes the pages back, and the mount acknowledges those writes before their commit. A commit for each writeback was not built: a writeback does not show its cause, so
each release of a lock would wait for one too, and before Linux 6.16 the kernel does not wait for the reply.
