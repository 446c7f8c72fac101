# Time slices, busy directories, and the policy on traces

[Lock policy](../docs/internals/lock-policy.md) has the rules. Simulated figures are from the cost tests: 20 clients, 2 ms for a round trip or a sync, and free CPU.
Figures through mounts are from single runs of test builds on a host with a load average near 100, so only their counts and ratios mean anything.

## Appends

Each append moved the file's lock, and cost a commit and two requests.

| Option | Outcome |
|---|---|
| Forward appends to the holder | Not tried again: it [caused five bugs](forwarded-appends.md) |
| Delay the revocation until the file has been idle for 1 ms | Rejected on paper: every reader of a new file would wait for that timer |
| **Start the commit at once, and let operations use the range for 8 ms after its grant** | The commit is the timer: one that leaves the range clean ends the slice. A stream costs up to five commits for each turn |

Eight mounts made 2,698 appends a second, with 0.023 requests and 0.054 commits each. Six had made 177, with 2 and 1. The longest wait grows from one hand-off of each other appender
to a hand-off and a slice: 436 ms in the simulation, whose limit had been 360. A slice also ends after 4,096 uses of its range. Without that, a caller that never yields stopped the simulated clock.

## The time of a busy directory

A `stat` waited 100 ms for the next change of three writers that had finished. Answering a probe at once when no operation runs would revoke 100 writers that each create a file every 20 ms.
So the window is now proportional to the number of writers, which is what revoking them costs. After three writers a simulated `stat` takes 14 ms, against 12 for any uncommitted file.

On 600 mounts, one shard's mean grant rose to 340 ms while its revocations took 14. Reading the code gave one cause: a reader of the time stayed in the queue during its probes, and then until the
slowest writer had committed, and each writer that needed the time waited behind it. Such a read now takes no lock. It revokes the holders of one moment and then reads a view, which is exact.
A simulated writer with a 400 ms delay now delays no other. **That was not repeated on 600 mounts.** A listing still delays the requests for its names, by up to 0.5 s for a slow holder.

## A lister that goes silent

The figures are from `scripts/measure-faults --faults client-cut-off --mounts 8 --rate 1000`. Each row includes those above it.

| Change | Seconds below half the rate | Longest call, s |
|---|---|---|
| A listing of a busy directory comes with its revocation, unless its client is known to use the files | 5, as before | 10.3 |
| No such exception; recursion stops at trees in use; no unrequested locks on a popular directory | 0 | 3.2 |
| That revocation includes the directory's time | 0 | 0.08 |

In those runs the script let the client's packets through after about 5 s, which shortened the stalls. With that corrected, the first row stalled for 11 s, and the last had no call over 0.04 s.

The first row failed because the lister had also listed the root. That prefetched 256 inodes breadth first, among them whole shared directories, and taught it that it uses what it lists.

Revoking the lister's own names too forced a commit, and took the message queues from 31 to 35 ms a task. They now take 33. Treating all prefetch in a popular directory as unrequested cost Toil 14% more requests.
A directory with fewer than three recent writers, and the files of an `ls -l`, still stay locked until the reader has been idle for 4 s.

## Single calls

`link` to, and an append to, a file that another client has just changed took two requests: the lookup's shared one, and an exclusive one. The client now counts whether a change follows the read of an inode.
The other hand-offs already took one request after a few repetitions, and `hand_offs.rs` asserts that. A client's first such call still takes up to five.

## Traces

Through mounts, 5 to 12% of the traces' calls request a lock, and 0.4 to 1.3% force a commit. The cost tests now replay them. These are the changes in lock requests, with four to eight engines at once.

| Rule | cwltool | Snakemake | Toil | Decision |
|---|---|---|---|---|
| A directory's only file moves with it | -14%, and 29% more revocations | -2% | -3% | Kept |
| A change after a `stat` of a directory is learned | 0 | -10% | -1% | Kept |
| A change is expected after 11 of 16 misses, not 13 | 0 | 0 | -1% | Kept: step directories take 74 ms instead of 77 |
| Directories of two entries move whole | -14% | -2% | -5% | No: `churn` had 4% more requests |
| Locks that moved together return together, in addition | +1% | -2% | +4% | No |
| Name by name only after eight changes of writer | 0 | -12% | 0 | No: `pipeline` had 10% more revocations, and two cost tests failed |
| The shard repeats rule 3 for every walker | 0 | 0 | 0 | No |

Seventeen existing rules were also turned off one at a time. Each made a cost test or a trace worse, so none was removed. The rule that a busy writer offers a large directory only once seemed useless until a test had a follower of such a directory: 1.08 requests a file, against 2.

What remains is about one request for each directory that a job touches. Each job runs on a node that has seen few others, so little is learned. Removals of a chain of directories are a quarter to a third of
the requests of Toil and cwltool, one for each level. The forced commits did not change, and neither did `churn`: each remote read of a new file needs one.

## Not solved

With 100 threads on each of two mounts that rename shared directories, single renames still take up to 20 s on a loaded host, and the median 0.35 s. The probable cause is that each restarted rename waits for its
mount's retry lock, and those take turns.
