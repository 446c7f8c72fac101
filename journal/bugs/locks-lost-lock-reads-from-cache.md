# A descriptor that had lost its lock read the new version without an error

Found by a tester (a model) with `locks/lost-lock-reads-from-cache`, which is also the test.

A cached `read` sent no request while the attributes were valid, so nothing checked its handle. Attributes no longer get a TTL. Each such `read` therefore sends a GETATTR with its handle, which fails.
`fchmod`, `futimens` and `fsetxattr` fail because [the process can change nothing](clients-sqlite-corrupt-after-lost-lock.md). No further change was needed.

**Not covered:** `fstat` names no handle, and `sendfile` and mappings use pages that another descriptor has cached without a request.
