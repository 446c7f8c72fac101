# A mount with a short lease was fenced in a store outage

Script: `faults/short-lease-fenced-in-store-outage`. Found by a tester (a model).

**How it showed.** With servers at `lease=40s` and mounts at 10 s, an outage of two stores for 25 s fenced a healthy mount.

**Cause.** The leader noticed the outage after half of its own lease, and the fence followed the client's.

**Fix.** For deadlines, a store is unavailable after a silence of the shortest lease that the handshake permits, a quarter of the leader's. Stores that report but accept no connection are still
found on the leader's time scale, so that fault together with such a short lease remains.

**Test.** The script.

**Cost.** None measured.
