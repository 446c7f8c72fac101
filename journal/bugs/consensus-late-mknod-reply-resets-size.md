# A late MKNOD reply discarded a synced store

Found by a tester, a model. The test is the scenario `consensus/late-mknod-reply-resets-size`.

**Symptom.** The caller of `mknod` got no CPU time while another node renamed and wrote the file, and a local process mapped it. The size then became 0, and the store was lost although `msync` succeeded.

**Cause.** The kernel assigns the attributes of a creation's reply when its caller runs, with no version check. That holds for CREATE, MKDIR and SYMLINK too.

**Fix.** The operation registers each new inode before any other caller can find it. Another thread's lookup waits until the kernel has that inode, which the result of an invalidation shows. There is no timeout.
The scenario `names/late-mkdir-reply-moves-directory-back` passes with it too. A LINK reply is not affected: it is tracked like that of a SETATTR.

**Rejected.** Waiting for the parent's kernel lock, which the creator holds. The waiting caller may hold it next.

**Test.** Also `lookup_waits_only_for_a_creation_that_the_kernel_will_apply`.

**Cost.** One notification for each new inode. A starved creator delays its node's lookups of that inode.
