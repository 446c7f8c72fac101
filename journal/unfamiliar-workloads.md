# Workloads that nobody has tuned to

The lock policy was fitted to `logmerge bench`, where 5523b82 led MooseFS by 3 to 5 times. On other pipeline workloads the lead was 0.9 to 1.8 times.

| Option | Outcome |
|---|---|
| Run the engines themselves on the mounts | Not used: Python's start-up dominates, so the file system hardly shows |
| New synthetic mixes | Not used for the comparison: their author had read the lock policy. Six of them guide the policy in [hand-off.md](hand-off.md) |
| **Replay system call traces** | `logmerge bench replay`, with traces of Snakemake, cwltool and Toil |

A trace stores no results. One replay on the local file system supplies the expected answers, so the converter may simplify (one descriptor for each
path and node, no `dup`) without making a check wrong. Calls run in their recorded order with no pauses, so polling loops keep their length however fast the file system is.

The first Snakemake trace had 35,577 writes among 41,601 calls, because `PYTHONUNBUFFERED` was set. It was recorded again and has 6,884 calls.

The authors of the lock policy and the adapter did not read or run the traces. Once they were told the share and mean time of each kind of call.

## First comparison

24 mounts on a quiet 32-core machine, `replay --duration 8 --keep`, three alternating runs, in calls a second. No run had a wrong answer.

| Trace | MooseFS | 5523b82 | 15207c0, with the new lock policy |
|---|---|---|---|
| `snakemake` | 45,572; 51,025; 43,549 | 91,527; 95,045; 96,943 | 111,748; 110,835; 109,219 |
| `cwltool` | 57,386; 59,402; 60,017 | 67,562; 69,489; 68,821 | 65,488; 66,076; 65,591 |
| `toil` | 39,684; 44,807; 47,547 | 54,792; 59,784; 61,300 | 64,853; 65,469; 64,760 |

The guess had been that round trips decide, and the same policy made simulated workflows 1.2 to 3.2 times as fast. On one host it gained at most 17%.
A request that needs no other node took 50 to 90 µs, and a change of a directory that another mount had read about 1 ms; both are presumably chains of thread
wake-ups. [one-host-0.2.0.md](one-host-0.2.0.md) has the later comparison.
