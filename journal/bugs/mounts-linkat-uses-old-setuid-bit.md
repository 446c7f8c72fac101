# `linkat` applied `fs.protected_hardlinks` with old set-id bits

A tester (a model) showed it with `mounts/linkat-uses-old-setuid-bit`, which is also its test.

**How it showed.** After another node's `chmod`, a non-owner could link a setuid file through an open descriptor, and could not link one whose bit had been cleared.

**Cause.** `safe_hardlink_source` tests the kernel's copy of the mode before any request. Only a change of owner was announced to the nodes that have a file open.

**Fix.** A change of the set-id bits is announced with the same message, which earlier versions already handle by refreshing the mode. A LINK also repeats the check, for `O_PATH` descriptors and replays.

A write or truncation that clears the bits does not wait for the announcement. The mount keeps the file's lock until that call returns, and the recipients need it. So a link can still fail with `EPERM` for
about a round trip, and through an `O_PATH` descriptor until the next `stat`.

**Cost.** Such a `chmod` of a file that is open elsewhere waits for those nodes, as a `chown` does.
