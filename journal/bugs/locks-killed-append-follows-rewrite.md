# The append of a killed process followed a rewrite of its file

A tester, a model, showed it with `locks/killed-append-follows-rewrite`. The line appeared a second after another node had truncated, rewritten and synced the file.

Append forwarding caused it, and is removed. See [the full account](locks-delegate-reads-stale-log.md) for the cause, the tests and the cost.
