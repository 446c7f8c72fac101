# In legacy mode, a stopped mount served a modified page past its lease

Script: `pages/legacy_sendfile_stale_after_stop`, by a tester (a model), which is also the test.

**Cause.** Only a READ told the watchdog that a file's pages could be modified. In legacy mode `mmap` keeps the pages that a read-only descriptor has cached, so a store needs no READ. The watchdog then
did not resume the mount, and the page stayed readable while its writeback was unanswered.

**Fix.** The `open` of a handle that writes through the page cache tells the watchdog too.

**Cost.** The watchdog resumes a stopped mount in that case, as it does in the default mode.
