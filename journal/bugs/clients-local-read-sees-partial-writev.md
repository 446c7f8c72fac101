# A direct read on the writer's node sees part of a `writev`

Found by a tester (a model) with `clients/local-read-sees-partial-writev`, which is also the test.

**Open.** [The wait for a `writev`](programs-vectored-append-tears-lines.md) delays only a release, and a direct read takes no kernel lock. The READ would need the same barrier. No fix was tried, for lack of time.
