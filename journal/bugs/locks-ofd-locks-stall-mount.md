# Open file description locks stalled a whole mount for 2.5 s

A tester, a model, found it with `locks/ofd-locks-stall-mount`. On mounts without a loop device, processes that opened, locked and closed files stalled a write to an unrelated file.

The request barrier blocks each FUSE thread until all have arrived, and had state for one round. Lock requests of a reused owner started rounds concurrently with each other and with
confirmations. A second round reset the count, so every thread blocked until the timeout.

Rounds now run one at a time, each in a task that its caller's cancellation does not end. Callers that arrive during a round share the next. The script is the test. A caller can wait for two rounds.
