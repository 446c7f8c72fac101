# After a fence, a process truncated the input of its own lost copy

Script and test: `known/k13-process-overwrites-own-input`. Found while fixing [known/k13-other-session-removes-input](known-k13-other-session-removes-input.md).

**Cause.** The overwrite guard exempted the process that had lost the change, since it could not tell an input from that process's other files.

**Fix.** The mount [records the inputs](clients-other-session-expires-removal-guard.md). The process's first truncation or hole punch of each fails.

**Cost.** That call also fails if the output did not depend on the file.

**Open:** `known/k13-process-writes-over-own-input`, an expected failure, in which the process writes in place. The workload of the history checker sends the same requests: it reads one file, loses a write to
a second, and overwrites the first. The checker allows no error from a write, and a descriptor that lost nothing must stay usable. Refusing a store through a mapping would likewise break the promise that stores after a fence are kept.
