# Hangs, growth and errors that were seen once

Testers and reviewers, all models, reported these without a scenario. The experiments ran on Linux 7.3, at load averages of 100 to 800. None led to a change.

## The leader's memory under hand-offs

Four library clients ran `pipeline` at 40 tasks a second with `raft_log_size=8MiB`, on a debug build. They fell behind that rate when the host was busy. Anonymous memory of the leader, in MiB:

| Minute | 1 | 5 | 10 | 15 | 20 | 24 | 26 | 38 |
|---|---|---|---|---|---|---|---|---|
| Unchanged; 506 files/s | 100 | 123 | 160 | 180 | 194 | 219 | 230 | 272 |
| Caches of released items and nodes cut from 160 to 6 MiB; 315 files/s | 85 | 85 | 91 | 96 | 95 | 93 | 114 | |

The followers stayed at or below 70 MiB. So most of the growth goes with those two bounded caches, and no leak was found. **Neither run shows a lasting level**: the second rose in its last two minutes, and the heap was not profiled.

## The others

| Lead | Attempt | Result |
|---|---|---|
| Reads of a mapping hang after a stop and a fence | Four readers; their mount was stopped and fenced 15 times while another grew the file | No hang |
| An operation of the client's model test hangs | About 15 more seeds | No hang. The test is now seeded, so another one would replay |
| No mount answers with `lease=1h` | `cluster up`, twice | **Reproduced.** It took 24 s once and over 40 s once, and the mounts then answered. Retry and poll delays are fractions of the lease: 3.6 s to 3 min. With only the reconnection delay capped, a simulated restart still took 65 s, so that was undone |
| A mount at its descriptor limit is fenced | 48 processes with 576 open and mapped files and 576 directory streams | The mount had 32 descriptors when idle and 153 at most. It raises its soft limit to the hard one. A lower limit was not tried |
| `fstat` of an open directory gives `EIO` | A fence with four open directories | No `EIO`. **If the directory is gone, it gives `ESTALE` and then `ENOENT`**, where the semantics say `EIO` |
| An unpolled library future blocks another client | A suspended read, in `slow_stores.rs` | One that has requested its lock pins it, and its client is fenced as a stuck one. The reported 15 s are within the documented 1.9 leases |
