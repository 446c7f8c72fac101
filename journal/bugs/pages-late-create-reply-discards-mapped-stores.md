# A late CREATE reply discarded another process's mapped stores

A tester (a model) found it with `pages/late-create-reply-discards-mapped-stores`, in 4 of 4 runs at 978bb0fa. It needs no fault: a preemption of 4 ms is enough.
Another node adds and removes a name, so that a local `open(O_CREAT)` is repeated and opens the existing file. A local process meanwhile extends the file and stores through a mapping. `msync` succeeded, and both nodes read a zero.

**Cause.** The kernel assigns the reply's size when the opener next runs, and truncates the page cache to it. Every other change of a size holds the inode's kernel lock, so the start of one was taken as proof that the previous reply had been applied.
This CREATE holds no such lock, which made that wrong in both directions.

**Fix.** Such a CREATE starts when no change is running and the last reply has been applied. The next change waits until the opener has applied its reply, with no deadline while that thread is runnable (`existing_opens.rs`).
A waiting CREATE has priority, so that a stream of writes cannot starve it.

**The same mistake elsewhere,** found by reading:

| Reply | Result |
|---|---|
| This CREATE, during another thread's `writev` | It also ended the record of that call, so a release could divide it. Fixed by the same change |
| This CREATE, after a truncation or `fallocate` has started in the kernel | The kernel discards its attributes. If they would change the size and the file has another handle, the size now counts as unknown. No test forces that |
| SETATTR and LINK | They hold the inode's lock |
| LOOKUP, GETATTR and READDIRPLUS | The kernel discards one that a change has overlapped |
| CREATE, TMPFILE and MKNOD of a new inode | No other thread learns of the inode before the kernel has it |

**Test.** The script, and `create_of_an_existing_file_and_other_changes_wait_for_each_others_replies`.

**Cost.** None for the creation of a new file. After a repeated `O_CREAT` that finds an existing one, another thread's first change waits for a probe of the opener: up to 30 ms of its CPU time, if it never sleeps.
