# Silent stores delayed a fenced mount's rejoin

Script: `consensus/silent-stores-delay-rejoin`. A tester (a model) found this regression of [the limit on concurrent probes](consensus-slow-mount-never-rejoins.md).

**Cause.** Each silent store kept one of four probe slots for half a lease, although the others were a majority of each group.

**Fix.** Small probes go to all stores at once. The large ones start with the stores that have answered.

**Cost.** One more round trip for each rejoin.
