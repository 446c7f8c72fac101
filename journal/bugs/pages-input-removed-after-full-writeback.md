# After a writeback had failed with `ENOSPC`, a job removed its input

Script and test: `pages/input-removed-after-full-writeback`. Found by a reviewer (a model). The job closed its mapped output before the stores, so both files were lost and no call failed.

**Cause.** The refusal by uid replaced the guards by session, and does not apply to a full file system. At 0a3338e the `unlink` failed.

**Fix.** The uid's next removal, rename or truncation reports the error. See [the options and the cost](../refusal-by-uid.md#a-failed-writeback-on-a-full-file-system).
