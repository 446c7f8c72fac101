# A thread that had lost an `io_uring` write could remove its input

Found by a tester (a model) with `clients/io-uring-unlink-after-lost-write`, which is also the test. The loss counted for the kernel's worker thread. A removal is now refused for the whole
process, as [the account of K13](clients-copy-then-remove-loses-both.md) describes.
