# A slow commit lets a read see a part of a `writev`

Script: `clients/slow-commit-exposes-partial-writev`. Found by a tester (a model).

**Cause.** A synchronous write commits each of its requests before the reply. A read waits for the remaining requests for only an eighth of a lease.

**Open.** No fix has been built. The commit cannot be left to the last request, since no request shows that it is the last. One to try is to suspend the reader's timeout during the commit.

**Test.** The script, as an expected failure.
