# A second fence made the first one's guard refuse newer files

Script and test: `clients/second-fence-guards-newer-files`. A tester (a model) reported the lead. The second fence had lost no change.

**Cause.** A regression from [the fix for `touch`](clients-touch-ends-overwrite-guard.md). A file that was read before the last fence counted as older than every fence.

**Fix.** The mount keeps the time of the first fence that followed each read. **Cost.** One time for each such inode.
