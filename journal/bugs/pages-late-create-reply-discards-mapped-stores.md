# A late CREATE reply discards another process's mapped stores

**Open, with no attempt yet.** A tester (a model) found it with `pages/late-create-reply-discards-mapped-stores`, in 4 of 4 runs at 978bb0fa. It needs no fault: a preemption of 4 ms is enough.
Another node adds and removes a name, so that a local `open(O_CREAT)` is repeated and opens the existing file. A local process meanwhile extends the file and stores through a mapping. `msync` succeeds, and both nodes read a zero.

**Cause (read).** The kernel assigns the reply's size when the opener next runs, and truncates the page cache to it. `PendingCreations` protects only new inodes. For an existing one the reply is recorded as `ReplyEffect::Creation`,
but `start_change` does not wait for it, and the next `record_reply` overwrites that record.

**To try.** A change of the size waits until an unapplied `Creation` reply is confirmed, and that reply waits until earlier size changes have been applied.
