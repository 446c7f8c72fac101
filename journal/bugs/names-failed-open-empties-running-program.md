# An open that failed with ETXTBSY emptied the running program

Found by a tester, a model. The test is the scenario `names/failed-open-empties-running-program`.

**Cause.** A retried CREATE that finds another node's file must open and truncate it, since the kernel retries only once and truncates no file that it believes new. The kernel refuses write access only after the reply.

**Fix.** The mount records which handles `execve` has opened, and such a CREATE fails with `ETXTBSY` before it truncates.

**Rejected.** Answering the retry's lookup with the file that the first CREATE found, so that the kernel makes every check. The retry may have been used up by an earlier `ESTALE`.

**Limit.** From reading: an `execve` that starts between the check and the caller's return is not excluded, as an `execve` on another node never is.
