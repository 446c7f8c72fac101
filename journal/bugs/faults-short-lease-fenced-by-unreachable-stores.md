# Stores that accepted no connection got a mount with a short lease fenced

A model found it by reading, and wrote `faults/short-lease-fenced-by-unreachable-stores`.

**Cause.** The leader's probes took up to one of its own leases to detect the outage, and a client's lease may be a quarter of that.

**Fix.** Their interval and timeout follow the shortest lease of a registered client. **Test.** The script. **Cost.** Up to four times as many probes while such a client is registered.
