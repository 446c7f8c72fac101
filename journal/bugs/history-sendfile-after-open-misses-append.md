# `sendfile` after `open` missed an append that `stat` had shown

Script: `history/sendfile-after-open-misses-append`, by a tester (a model). It got 19 short results in 6,679 calls, without a fault.

**Cause.** A write raises the kernel's size before its reply only if the file has a reader. The first `open` for reading waited for that reply, but not until the writer had applied it.
With an `O_DIRECT` writer it did not even wait for the reply, and 5,507 of 13,957 calls were short (`history/sendfile-after-open-misses-direct-append`).

**Fix.** An `open` for reading waits until the kernel has the size of a running change, as [a direct read does](history-sendfile-misses-running-change.md). That wait also no longer ends after an eighth of the lease while the change waits for its commit.

**Test.** Both scripts.

**Cost.** Such an `open` or direct read can wait for the commit of a synchronous write or of a truncation.
