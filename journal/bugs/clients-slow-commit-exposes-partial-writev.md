# A slow commit let a read see a part of a `writev`

Script: `clients/slow-commit-exposes-partial-writev`. Found by a tester (a model).

**Cause.** A synchronous write commits each of its requests before the reply. A read or a release waited for the remaining requests for only an eighth of a lease.

**Fix.** A `writev` is now [applied at its first request](clients-crash-commits-partial-writev.md). For the calls that the mount cannot read, a direct read waits without a timeout.
The timeout of a release starts again after the commit of each part, which the release needs anyway.

**Tests.** The script, and `clients/slow-commit-exposes-partial-aio-write`, which failed at 465e3c4.

**Cost.** A direct read that overlaps a running `writev` waits for its commit.
