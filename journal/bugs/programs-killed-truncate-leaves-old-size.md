# A process that was killed in `ftruncate` left its node with the old size

Script: `programs/killed-truncate-leaves-old-size`, by a tester (a model). After the process was reaped, a write at `SEEK_END` overwrote data.

**Cause.** A fatal signal dropped the request after the truncation had taken effect. The kernel got `EINTR` and kept its size, which the mount still took for true until a
background release had finished.

**Fix.** `file_cache/abort.rs`: the abort waits while a request that has the file's lock applies a resize, drops the truncated page or raises the size. That wait ends after a quarter of
a lease, so that a killed process still exits during an outage. A resize that is dropped then makes the mount forget the kernel's size at once.

Rejected: delaying the error reply until the release has finished. That release can wait for a writeback, which the kernel holds back until the reply.

**Test.** The script, and `abort_waits_only_for_a_delaying_step_and_at_most_for_max_delay`.

**Cost.** In an outage, a process that is killed in `ftruncate` or `fallocate` can take a quarter of a lease to exit.
