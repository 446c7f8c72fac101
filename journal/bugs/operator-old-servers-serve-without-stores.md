# Servers on old disk copies served old data while the stores were down

It was a documented limit. A tester (a model) showed it with `operator/old-servers-serve-without-stores`: a running mount read replaced contents from its block cache.

**Cause.** A new generation served at once, and was compared with a store only when that store came up.

**Fix.** Its leader answers only `status` until two [witnesses](operator-young-disk-copy-undetected.md) have shown their records. It then commits a verification entry,
so a failover does not wait again. No lease timer runs meanwhile, so the wait fences nobody. An unverified log also overwrites no server that may have
entries which it lacks; otherwise putting the current directories back one at a time would destroy them.

Waiting for the stores before the formation would be simpler, but `status` could then not say what is missing.

**Test.** `servers_on_old_disks_serve_no_client_and_overwrite_no_current_disk_while_the_stores_are_down`.
**Cost.** After a restart of a majority of the servers, even reads need two of the three witnesses.
