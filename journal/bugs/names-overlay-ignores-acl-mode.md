# overlayfs ignored the mode that an ACL had set

**Closed, and its scenario removed:** its trigger or guarantee ended with [one kind of mount](../one-kind-of-mount.md).

Found by a tester, a model. The test is the scenario `names/overlay-ignores-acl-mode`.

**Symptom.** Other users read a file of mode 0600, and could not read the result of `cp -p`.

**Cause.** The reply to SETXATTR has no attributes, and overlayfs then copies the kernel's old mode into its own inode.

**Fix.** The mount refreshes the kernel's permissions before it answers.

**Cost.** A refresh for each ACL that changes the mode. The next `stat` used to run it.
