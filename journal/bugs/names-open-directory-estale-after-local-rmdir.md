# An open directory gave `ESTALE` if its `open` had raced a local `rmdir`

Script: `names/open-directory-estale-after-local-rmdir`, which is also its test. Found by a tester (a model). `flistxattr`, `fchmod` and `futimens` failed on a tenth of the descriptors.

**Cause.** So that a removed working directory can be listed, OPENDIR succeeded for a directory that this mount had deleted. Only GETATTR and READDIR work on such a handle. A walk that had found the name just before the removal got one too.

**Fix.** The first attempt fails with `ESTALE`. The lookups of the kernel's retry pin their inodes, so it finds no directory or a usable one. Only a walk without a lookup, as of `.`, still gets that handle.

**Cost.** The `open` of a deleted working directory takes two attempts.

**With cached names** it returned, in 1 of 1,647 descriptors. By reading, a thread that still counted as retrying after an earlier call reached a deleted directory without a lookup. The handle now needs a previous `ESTALE` for that same directory.
