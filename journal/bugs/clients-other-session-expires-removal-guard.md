# An unrelated call ended the removal guard if `cp` and `rm` were in different sessions

Script and test: `clients/other-session-expires-removal-guard`. Found by a tester (a model).

**Cause.** All sessions other than that of the lost change shared one timeout, which any refused call started.

| Option | Outcome |
|---|---|
| A timeout for each session, or none until the loss is reported | Not built. Once the loser's session has ended, every later job and `cron` run of that node would fail its first removal, forever |
| **A timeout for each probable input** | Kept (`lost_inputs.rs`). Only a refused call on that file starts it |

An input is a file that the session (`setsid(2)`) of a process with a lost change had opened for reading, or whose `rename` or `link` was lost. The mount remembers at least its last 65,536 opens. The guard of all other files is unchanged.

**Cost.** The first removal or overwrite of each such file fails, however late it comes, unless `fsync` or `syncfs` has reported the loss, or [the guard has reached its limit](clients-input-guard-never-expires.md). Each `open` for reading looks up its caller's session (not measured).
