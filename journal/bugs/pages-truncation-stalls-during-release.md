# A truncation after a store through a mapping could take an eighth of a lease

CI found it: `posix::sizes::truncation_after_the_first_store_since_a_remote_change_waits_for_no_timeout` failed once. Its workload then stalled in one of about 15,000 rounds on Linux 7.3, and the kernel stacks showed the cycle.

**Cause.** A release stopped admitting changes, and waited for a restoration. The restoring thread waited for the writeback of the store. The kernel held that back for a truncation, which waited for admission.
An earlier fix had broken the same cycle only for a truncation that was already admitted.

The test has one thread, so it seemed that no release could overlap its calls. In the stall, a thread of the other mount was opening the file, as the periodic writeback of mapped files does.

**Fix.** A release admits a truncation while a restoration is running and pages may be modified. It has to wait for that restoration anyway.

**Test.** `posix::sizes::truncation_after_a_store_and_during_a_release_waits_for_no_timeout` adds a thread that calls `stat`. With such a thread, 6 of 6 runs stalled within 60 rounds before the fix,
and none of 6 in 5,000 rounds after it. The mode of older kernels never stalled.

**Cost.** None.
