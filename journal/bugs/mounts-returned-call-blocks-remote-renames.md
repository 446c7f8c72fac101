# A process in `accept` blocked other nodes' renames for 10 s

A tester (a model) showed it with `mounts/returned-call-blocks-remote-renames`, which is also its test.

**Cause.** A restarted call keeps its mount's retry lock until it has returned. A sleep showed that only if its kernel function was in a list of 11 idle ones.

**Fix.** The list is gone. The mount reads the registers of the system call when the retry starts, and a thread that sleeps with other registers has left that call. An interruptible sleep without a frame of FUSE
ends the retry too, which covers the workers of `io_uring` and the `open` of a FIFO.

**Cost.** Two reads of `/proc` for each retry.
