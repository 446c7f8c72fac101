# Two racing renames of one file both succeeded

Found by a tester, a model. The test is the scenario `history/racing-renames-both-succeed`.

**Symptom.** In 73 of 300 races, both mounts' `rename(job, claimed)` returned 0. In 41 of 300, an exchange returned 0 without effect.

**Cause.** The loser's kernel looked up the source, the winner renamed, and the lookup of the target found the same inode. Linux then succeeds without a request.

**Fix.** Since [the removal of TTLs](names-changing-mount-answers-from-cache.md), a path walk sends a GETATTR before each LOOKUP, so two names in a row identify a rename. If both have one inode, one operation
reads both entries again, and the second lookup is answered with what the source names now. The kernel then sends RENAME, which carries only names.
If a directory is involved, that answer would move its dentry, so the call is restarted with `ESTALE`.

**Rejected.** `ESTALE` for files too. The kernel retries once, and the retry can lose the same race.

**Limit.** Three mounts that exchanged one pair without a pause got no error for two files (1,670 calls) or two directories (600). For a file and a directory, 21 of 501 calls
lost the race twice and failed with `ESTALE`, without effect.
