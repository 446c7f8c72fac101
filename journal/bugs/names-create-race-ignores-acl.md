# An open with O_CREAT that lost a race ignored the ACL

Found by a tester, a model. The test is the scenario `names/create-race-ignores-acl`.

**Symptom.** 191 forbidden opens and 72 false `EACCES` in one run.

**Cause.** The kernel checks no permission on the result of a CREATE. For a retry that found an existing file, the mount checked only the mode, after the operation.

**Fix.** The operation that opens the file evaluates the mode, the ACL and the caller's capabilities, with [the checks inside each operation](names-old-owner-sets-acl.md). The mount also applies `fs.protected_regular`, which the kernel skips for the same reason.
