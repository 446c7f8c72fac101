# An append never returned after a fence

A tester, a model, showed it with `locks/append-hangs-after-fence`. The `write` of a mount that had rejoined stayed blocked for as long as other nodes appended.

Append forwarding caused it, and is removed. See [the full account](locks-delegate-reads-stale-log.md) for the cause, the tests and the cost.
