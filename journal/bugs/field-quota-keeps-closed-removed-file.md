# After any fence, a closed removed file kept its quota for 3 min

Two testers (models) found it, with `field/quota-keeps-closed-removed-file` and with `operator/closed-removed-file-keeps-quota`. Only the first is a test. Writes got `EDQUOT` for 169 to 171 s.

**Cause.** Only a sweep deletes a file that another node closed last, and each fence paused all sweeps.

**Fix.** Sweeps skip only the [inodes that the fenced client may have open](../fenced-holdings.md). **Test.** The script.

**What remains.** The quota returns with the next sweep, a few seconds after the close. If the shards could not say what the fenced client had locked, all orphans of the inode groups from before the fence are kept.
