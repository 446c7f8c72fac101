# A prefetch through a write-only descriptor made the mount spin

Script: `pages/write_hangs_after_fadvise`, by a tester (a model), which is also the test. The next `write` waited for the locked page, and survived `SIGKILL`.

**Cause.** Linux starts a readahead through any descriptor. A file that is open only for writing takes no lock for the kernel, and a fill needs one, so the READ was admitted and refused in a loop.

**Fix.** A READ of pages through a write-only handle fails. The kernel ignores a failed readahead.

**Cost.** Such a prefetch does nothing.
