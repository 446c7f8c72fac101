# After a discard of the root inode, every running mount failed

A tester (a model) found it with `operator/discarded-root-needs-new-mount`.

**Cause.** Only a connecting client creates a missing root, and the command connected only to repair a regular file.

**Fix.** It always connects. **Test.** The script. **Cost.** None.
