# A shard server exited during `credentials rotate`

Script: `operator/shard-server-exits-on-rotation`. Found by a tester (a model).

**How it showed.** Its machine got the new credentials 4 s after the servers, and it exited with status 1.

**Cause.** Without probes it registers again, and a refused handshake was fatal there as at the first registration.

**Fix.** Only the first registration fails on a refusal. Later ones are repeated.

**Test.** The script.

**Cost.** None.
