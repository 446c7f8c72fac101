# One fence became a series if a process under `ulimit -f` had many files open

Found by a tester (a model) with `programs/size-limit-repeats-fence`, which is also the test. With 5,000 files open `O_RDWR`, a mount that had been fenced once was fenced again without a fault, and other programs on it lost their unsynced writes.

**Cause.** A regression of the [append barrier](programs-append-gets-sigxfsz.md). The rejoin releases every file, and each release [listed every descriptor](programs-size-limit-makes-release-scan-descriptors.md).
A revocation waited behind them past its deadline, and the next fence started the work again.

**Fix.** The barrier was removed. **Cost.** Its bug is open again.
