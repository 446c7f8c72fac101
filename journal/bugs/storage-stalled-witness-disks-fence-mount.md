# Commits that waited for the witnesses' disks got their mount fenced

A tester (a model) found this regression with `storage/stalled-witness-disks-fence-mount`, at a lease of 3 s.

**Cause.** A store reports only hung block writes. With the blocks written and `log-position` hanging, the leader saw no outage, and the client's deadline ran.

**Fix.** The leader also suspends deadlines while a commit waits for witnesses that have recorded nothing for a quarter of a lease. **Test.** The script. **Cost.** None.
