# `status` does not show a client that cannot reach one store

Open. K40, shown by `known/k40-status-misses-client-without-store`. The store fetches that client's blocks from its peers, so they get three replicas. `MISSES WRITES` appears only while such fetches go on for over a lease.
If another store then stops, that client cannot commit.

No fix was attempted. Clients would have to probe the stores while idle, and report the result.
