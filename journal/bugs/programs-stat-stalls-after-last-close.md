# `stat` and `open` took three leases if the last descriptor was closed meanwhile

Scripts: `programs/stat-stalls-after-last-close` and `history/open-stalls-three-leases`, by testers (models), which are also the tests.

**Cause.** A GETATTR started a restoration while the file was open. After the close, the restoring thread's own GETATTR was handled like any other for a closed file, so its size
was never recorded, and each attempt seemed to fail until the timeout.

**Fix.** A restoring thread's reply is recorded whether or not the file still has a handle, and `stat` stops waiting at the last close. It costs nothing.

The first attempt changed only `prepare_uncached_attributes`. The second script still failed, since the reply for a file that no other node has used never gets there.
