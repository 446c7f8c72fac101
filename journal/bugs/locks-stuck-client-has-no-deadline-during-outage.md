# A stuck client has no deadline during a store outage

Open. A model noted it while fixing [a related bug](known-k23-stuck-client-blocks-during-partial-outage.md). In `locks/stuck-client-has-no-deadline-during-outage`, two of three stores are down,
and a mount with an uncommitted write cannot reach the third. With a lease of 3 s, another mount's read was still blocked after 24 s, and finished 3.2 s after the writer was killed.
Without the outage it took 5.6 s.

**Cause.** While a placement group is unwritable, the leader extends a client's deadline unless the live stores that the client cannot reach are a majority of some group.

No fix was attempted. The leader cannot distinguish this client from a healthy one that the outage blocks, and a wrong fence would lose its writes.
