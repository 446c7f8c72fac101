# A snapshot mount kept its placement after a restore

A tester (a model) found it with `operator/snapshot-mount-keeps-placement-after-restore`. Its reads hung, since the stores had moved after the backup.

**Cause.** A placement with a lower epoch was ignored unless a session had reported another generation.

**Fix.** Every 5 s the mount fetches the placement and the servers' addresses. It accepts any epoch, since the leader confirms its term before it answers.

**Test.** The script.

**Cost.** Two more requests from each snapshot mount in 5 s.
