# A race let a user move a directory without write access to it

Found by a tester, a model. The test is the scenario `names/rename-race-moves-forbidden-directory`.

**Cause.** The kernel checked a file, and another node then exchanged it with the directory. RENAME carries only names.

**Fix.** The rename checks that access itself, unless the kernel has checked the same directory. See [the checks inside each operation](names-old-owner-sets-acl.md).
