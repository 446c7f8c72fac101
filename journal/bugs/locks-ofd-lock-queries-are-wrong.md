# `F_OFD_GETLK` with `F_UNLCK` reported the locks of others

A tester, a model, found it with `locks/ofd-lock-queries-are-wrong`, which is the test. That query asks for the descriptor's own lock. The holder was told that it had none, and another descriptor that it had the write lock.

**Cause.** `getlk` took every type other than a write lock for a read lock, and tested for a conflict.

**Fix.** It answers from the client's own locks, after a request to the leader has shown that no fence ended them.

The script's second case is [still open](locks-ofd-lock-has-process-id.md).

The tester also saw an unlock that splits a range fail with `ENOLCK` at the limit of ranges. That stays: POSIX gives `fcntl` this error for a lock or unlock request that would exceed such a limit.
