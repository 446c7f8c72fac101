# An append that failed with `BacklogFull` took effect later

A tester, a model, showed it with `locks/refused-append-applies-later`. A library client retried after the error, as documented, and its line was in the file twice.

Append forwarding caused it, and is removed. See [the full account](locks-delegate-reads-stale-log.md) for the cause, the tests and the cost.
