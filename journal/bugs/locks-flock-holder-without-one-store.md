# With one store down, a file lock's holder that could not reach another had no deadline

A tester (a model) found it with `locks/flock-holder-without-one-store`. The holder was in `fsync`, and another mount's `flock` was still blocked after 12 leases.

**Cause.** A client counted as [cut off](locks-stuck-client-blocks-during-partial-outage.md) only if the available stores that it could not reach were a majority of some group.

**Fix.** It is also cut off if the available stores that it does reach can write to fewer groups than all available ones.

**Test.** The script. **Cost.** Such a holder now loses its uncommitted writes after 1.9 leases, as it already did if another client needed its data.
