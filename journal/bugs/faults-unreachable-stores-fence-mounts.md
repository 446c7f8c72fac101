# Stores that reported but accepted no connection got healthy mounts fenced

Script: `faults/unreachable-stores-fence-mounts`. Found by a tester (a model).

**How it showed.** Packets to the ports of two stores were dropped for 25 s. A mount that could not commit lost its writes and a `flock`.

**Cause.** Deadlines were extended once the stores counted as unreachable, after 1.5 to 2 leases. The fence came after 1.8 to 1.9.

**Fix.** For deadlines, a store is unavailable from its first failed probe.

**Rejected.** Counting the time since the last successful probe: one unreachable store delays the probes of all others, which would then look unavailable too.

**Test.** The script.

**Cost.** Failed probes of two stores postpone the fence of a stuck client.
