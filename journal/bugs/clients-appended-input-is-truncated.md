# A process truncated a log after its append and its copy were lost

Script and test: `clients/appended-input-is-truncated`. Found by a tester (a model).

**Cause.** [The guard of a process's own inputs](clients-process-overwrites-own-input.md) exempted files that had lost a change.

**Fix.** The exemption is removed. **Cost.** A process that repeats its lost work with `O_TRUNC` is refused once if its session had read that file.
