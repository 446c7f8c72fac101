# One host's clock moved all later file times a year ahead

A tester (a model) found it with `times/one-hosts-clock-moves-file-times-for-good`. The clock of a host with the leader, a store and a mount jumped for 6 s, and every later mtime stayed 365 days ahead.

**Cause.** [The earlier fix](times-file-times-stay-in-future.md) took the upper median of the leader's and the reporting stores' clocks. With three stores that is the fastest one, and a new leader trusted its first two reports.

**Fix.** The leader's clock counts only up to a cluster time, which steps only as far as a majority of all stores requires. A new leader whose clock no recent commit confirms waits up to 2.5 s for that majority.

**The first fix** took the slower clock in a tie, which [made a schedule delete snapshots](times-slow-store-clock-expires-snapshots.md).

**Test.** The scenario. **Cost.** If most stores' clocks are behind by over 70 s, file times follow them. That ends with the fault, which a time in the future does not.
