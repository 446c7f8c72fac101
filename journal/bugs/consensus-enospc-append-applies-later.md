# An append that failed with `ENOSPC` took effect later

A tester, a model, showed it with `consensus/enospc-append-applies-later`. A record whose `write` had failed appeared in the file when space returned.

Append forwarding caused it, and is removed. See [the full account](locks-delegate-reads-stale-log.md) for the cause, the tests and the cost.
