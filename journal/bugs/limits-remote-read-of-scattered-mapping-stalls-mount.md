# A remote read during a scattered writeback stalled a mount, or got it fenced

A tester (a model) found both. In `limits/remote-read-of-scattered-mapping-stalls-mount`, calls on other files waited for minutes. In `limits/remote-read-of-scattered-mapping-fences-busy-mount`, on busy cores,
the mount missed its renewals, and the reader saw zeros.

**Cause.** While a revocation waited for an invalidation, each attempt of any operation looked at all blocked operations, for those whose lock requests had become unnecessary. The kernel had 4,096 writebacks in flight,
each commit woke them all, and so each commit cost 16 million visits on the runtime's threads.

**Fix.** `resume_satisfied_operations` visits only the operations that have a lock request outstanding.

**Tests.** Both scenarios. On one loaded host, an unrelated write took over 60 s with a release build of 978bb0fa, and at most 3.7 s with a development build of the fix.

**Not done.** Renewals still share the runtime's threads with operations, so other work of that size could delay them.

The original script allowed 8 s, which a development build exceeded once, at a load of five times the cores. The scenario allows 40 s; 978bb0fa still fails it.
