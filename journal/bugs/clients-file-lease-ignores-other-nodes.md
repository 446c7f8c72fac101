# `F_SETLEASE` excludes no other node

Script: `clients/file-lease-ignores-other-nodes`. Found by a tester (a model).

**How it shows.** A read lease is granted on one mount. Another node opens the file and writes, and the holder gets no signal.

**Cause.** FUSE has no request for leases, so Linux grants them by itself.

**Open.** No fix was tried. A mount could break its node's leases by opening the file for writing before it releases the file's lock, but the other node's `open` would already have succeeded.

**Test.** The script, as an expected failure.
