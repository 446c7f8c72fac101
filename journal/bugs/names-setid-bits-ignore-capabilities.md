# `fallocate` ignored `CAP_FSETID`, and a non-owner's `chown(-1, -1)` of a set-id file succeeded

A tester (a model) saw both in a comparison with a local file system. The test is `names/setid-bits-ignore-capabilities`.

`fallocate` tested the uid, and now also tests the capability. The kernel leaves the bits to the file system, so it does not check ownership for `chown(-1, -1)`.
The mount now [identifies that call](names-root-fallocate-clears-setuid.md) and returns `EPERM`.

**Still open,** for setgid without group execute permission, on a file of a group that the caller is not in: uid 0 without `CAP_FSETID` keeps the bit, and a non-owner's `chown(-1, -1)` succeeds.
