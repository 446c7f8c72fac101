# A path walk counts as a read of each ancestor's time

Script: `fences/path-walk-makes-sibling-mkdir-drop-changes`, an expected failure. Found by a tester (a model).

**How it shows.** A job only writes below `jobs/first`. During its fence, another node creates `jobs/second` and lists `jobs/first`. The replay drops the job's changes and refuses its uid.

**Cause.** The kernel has one TTL for the permission check of a walk and for `stat`. While `jobs` has one, the mount cannot tell whether a program has read its time, and must assume so. Ignoring that answer [loses data](../replay.md#directory-times-are-answers).

**Fix.** None yet.
