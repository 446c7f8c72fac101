# `df` showed 0 bytes available after a restart of all servers

A tester (a model) killed all servers, stopped the stores for 5 s and started the servers. `statvfs` reported 0 bytes available on a file system that was 4% full.

**Cause.** A leader whose generation the stores have not verified serves no client, but answered `GetStatus`, so that `status` could say what it waits for. That answer had no available bytes, and its other figures may be those of old disks.
`statfs`, `merge`, `discard-lost-metadata`, `bench` and a client's rejoin sent the same request.

**Fix.** `GetStatus` waits for the verification. Only `status`, `top`, the progress lines and a store's check of its own capacity send `GetUnverifiedStatus`, and no wait ends on its answer. It has the available bytes of the replicated state, and `status` says that its figures may be outdated.
The other requests that such a leader answers are probes, recovery and the stores' positions. `ENOSPC` comes from admission, which starts after the verification.

**Test.** `statfs_waits_until_the_stores_have_verified_the_restarted_servers`. **Cost.** `df` waits for the stores, like every other call.
