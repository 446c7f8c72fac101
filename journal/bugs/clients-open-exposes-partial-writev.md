# A reader's `open` on the writer's node exposed a part of a `writev`

Script: `clients/open-exposes-partial-writev`. Found by a tester (a model). It showed in 20 reads of 168 rounds.

**Cause.** An `open` between two requests of the call made the file protected. `start_change` then found no recorded lock, and took the next request for a new call.
A `close` before the first request had the same effect.

**Fix.** `may_continue_write` is set after the
admission, and outlasts opens and closes. It implies the exclusive lock, which the next request records (`adopt_split_write_lock`). A repeated read is checked again.

| Attempt | Result |
|---|---|
| Let the next request take the lock during the release | `lock_for_listener` waits for that release, which then timed out. 10 of 15 runs failed |
| Set the flag only while the lock is recorded | A `close` removes that record. 1 of 12 runs failed |

**Tests.** The script, and `clients/open-exposes-partial-aio-write`. That failed at 465e3c4, and passed 20 of 20 runs afterward.
