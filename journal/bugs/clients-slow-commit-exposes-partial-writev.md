# A slow commit let a read see a part of a `writev`

Script: `clients/slow-commit-exposes-partial-writev`. Found by a tester (a model).

**Cause.** A synchronous write commits each of its requests before the reply. A read or a release waited for the remaining requests for only an eighth of a lease.

**Fix.** A direct read now waits without a timeout.
The timeout of a release starts again after the commit of each part, which the release needs anyway.

**Tests.** The script, and `clients/slow-commit-exposes-partial-aio-write`, which failed at 465e3c4.

**Cost.** A direct read that overlaps a running `writev` waits for its commit.
