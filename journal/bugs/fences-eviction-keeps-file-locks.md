# `clients evict` did not free the file locks of a running mount

A tester (a model) found it with `fences/eviction-keeps-file-locks`, in 2 of 2 runs.

**Cause.** The mount rejoined within milliseconds, and the leader let it reclaim its locks like any fenced client.

**Fix.** A process that may not replay reclaims nothing. Its holders get the refusal `lost_lock`. **Test.** The script. **Cost.** None.
