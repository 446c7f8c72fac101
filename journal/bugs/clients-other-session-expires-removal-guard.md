# An unrelated call ends the removal guard if `cp` and `rm` are in different sessions

Script: `clients/other-session-expires-removal-guard`. Found by a tester (a model).

**Cause.** All sessions other than that of the lost change share one timeout, which any refused call starts.

**Open.** A timeout for each session has not been built. **Test.** The script, as an expected failure.
