# A discard left files unrepaired, and named only the first

A tester (a model) found it with `operator/discard-names-one-unrepaired-file`. The others gave `EIO` after they were restored.

**Cause.** The repair cuts the chunk that contains the size, which reads a block that may have been freed. The command kept only the first error.

**Fix.** An unreadable last chunk becomes a hole, and every failure is printed. **Test.** The script. **Cost.** Such a chunk reads as zeros instead of failing.
