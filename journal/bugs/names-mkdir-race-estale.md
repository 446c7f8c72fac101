# mkdir failed with ESTALE when another node moved a directory to its name

Found by a tester, a model. The test is the scenario `names/mkdir-race-estale`.

**Cause.** The lookup answered `ESTALE` to restart the call after the dentry has moved. Linux does not restart `mkdir`, `mknod`, `symlink` or `link` after an error in the lookup of the new name.

**Fix.** A lookup restarts a call only if the name exists. So it answers `EEXIST` if the caller's kernel stack shows that lookup.

**Limit.** Only root's mounts can read the stack. Others still give `ESTALE`, without effect.
