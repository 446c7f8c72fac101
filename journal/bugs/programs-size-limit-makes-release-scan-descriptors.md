# Each release of a file examined every descriptor of a process under `ulimit -f`

Found by a tester (a model). With 10,000 files open `O_RDWR` in such a process, each access from another node took 0.2 s instead of 5 ms, and the mount's shutdown timed out once.

**Cause.** A regression of the [append barrier](programs-append-gets-sigxfsz.md). For each writable file, `find_limited_appenders` made a `statx` of every descriptor of the process and read its `fdinfo`, so N releases cost N^2.

**Fix.** The barrier was removed, and that search with it.

**Test.** The tester's script compares times, and was not added. [Repeated fences](programs-size-limit-repeats-fence.md) had the same cause.
