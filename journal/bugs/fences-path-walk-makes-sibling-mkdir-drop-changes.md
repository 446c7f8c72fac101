# A path walk counts as a read of each ancestor's time

Script: `fences/path-walk-makes-sibling-mkdir-drop-changes`, an expected failure. Found by a tester (a model).

**How it shows.** A job only writes below `jobs/first`. During its fence, another node creates `jobs/second` and lists `jobs/first`. The replay drops the job's changes and refuses its uid.

**Cause.** The kernel has one TTL for the permission check of a walk and for `stat`. While `jobs` has one, the mount cannot tell whether a program has read its time, and must assume so. Ignoring that answer [loses data](../replay.md#directory-times-are-answers).

**Attempt.** No directory got an attribute TTL, which is what a node with uncommitted changes would see under the rule that no TTL hides an answer. Dev profile, one mount, a host with a load of about 130.

| | With TTLs | Without |
|---|---|---|
| Requests for `stat` of a file at depth five | 2, its budget | 7.07 |
| Create, write, rename and unlink there; medians of three alternating runs, ms | 0.61, 0.73, 0.68 | 1.42, 0.83, 1.00 |
| The script, one run | Fails | **Still fails** |

The probable reason is that a reply counts as a permission check only if a lookup follows, and a name with a TTL has none. The check before a create, removal or rename is not followed by one either.
So a fix also needs the caller's kernel stack for each such request, or no TTL for names, which [took 53 to 57 requests for a file instead of 14](../name-cache.md#measurements). Every node that writes would pay that at all times. The attempt was not kept.

**No fix without further requests.** A second review, of the kernel's source, built nothing. Let a job `stat` the directory during its TTL, after a change that the other node then misses. The mount gets the same requests as in the script, and must drop the changes in that run.

| Idea | Why it fails |
|---|---|
| Keep only the atime invalid, as a listing does. `fuse_permission` ignores that field, and `stat` does not | `fuse_update_get_attr` tests only the fields that a caller requests, so `statx` of the mtime alone is still answered from the cache. Each GETATTR reply also makes the atime valid again |
| Mount without `default_permissions`, so that a walk needs no attributes | A name with a TTL would then be walked without any check of its directory's permissions |
| Give no TTL once a renewal is late | The changes since the last commit precede that, and the script's job renames over a committed file in each step |
