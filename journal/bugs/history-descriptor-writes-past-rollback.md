# A descriptor writes on past a write that a rollback took back

**Open, with no attempt yet.** A tester (a model) found it with `history/descriptor-writes-past-rollback`. After the rollback and a `resume`, the file has zeros where a synced record was, and `write` and `fsync` succeed.

**Cause (read).** `HandleStatus` fails a handle only for a transaction whose status is `Lost`. One that a rollback took back stays `Committed`. Refusing the uid does not cover the descriptor after the `resume`.

**To try.** After a rollback, fail every handle that has made a change.
