# Stalled Raft disks got healthy mounts fenced

Script: `faults/stalled-raft-disks-fence-mounts`. Found by a tester (a model).

**How it showed.** The disks of a majority were frozen for 25 s. A mount whose commit waited for them lost a write and a `flock`.

**Cause.** Heartbeats need no disk, so the term went on, and with it the deadline of the mount's lock release. Only store outages restarted deadlines.

**Fix.** The leader also restarts them while a proposed command has waited a quarter of a lease without any being applied.

**Test.** The script.

**Cost.** While the log stalls that long again and again, a stuck client that still renews its lease is not fenced.
