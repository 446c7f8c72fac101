# A burst of closes got a healthy mount fenced

A tester, a model, found it with `stress/close-burst-fences-mount`. A process with 19,000 open files exited while the followers were paused for a second.
The leader evicted its mount for a protocol violation, and the mount lost its locks.

A shard queues closes and releases behind an early release, and all messages during its recovery. It applied its limit on unanswered requests, 16,384, to both queues.
A client limits its requests, but not its closes or releases.

A full queue now only ends the connection. The report on the next stream replaces the queued messages, as after any lost connection. Merging consecutive closes
would not have covered releases, or bounded the queue's size.

The script and `burst_of_closes_behind_an_early_release_causes_no_fence` show it. The queue of a recovery shares the fix and has no test of its own. Such a burst costs one reconnection.
