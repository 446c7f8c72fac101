# Avoidable lock messages in `churn`

[six-hundred-machines.md](six-hundred-machines.md) counted 0.66 requests and 0.39 revocations per file. 32 mounts on one host give nearly the same, with
`RUST_LOG=logmerge_client::locks=trace` and `bench churn --threads 4 --rate 1500 --time-scale 0.6 --warmup 100 --duration 20`. "After" has the first two changes below. One run each:

| Lock, per file | Requests | Revocations |
|---|---|---|
| A task directory's name, for a walk | 0.175 → 0.175 | 0.068 → 0.091 |
| A directory's attributes that did not come with its name | 0.053 → 0.008 | 0.041 → under 0.002 |
| A file's name in a task directory | 0.170 → 0.171 | 0.170 → 0.172 |
| A name in a shared directory | 0.159 → 0.149 | 0.034 → 0.035 |
| `rmdir` | 0.035 → 0.016 | 0.025 → 0.015 |
| All | 0.626 → 0.555 | 0.351 → 0.325 |

A tenth of the messages went, where a quarter had been expected: the name now causes some of the revocations that the attributes did. The inodes that "did not come
with their name" had been taken for files. They were directories.

With all changes, 600 library clients of 4 threads at `--rate 2000 --time-scale 0.5 --warmup 90` went from 0.96 to 0.85 grants and from 0.68 to 0.46 revocations per file (bb8595c and 52aadfb, one run
each, from the leader's counters). At that rate nearly every walk is a first walk, so the counts are higher than at 40,000 files/s. A first attempt at `--rate 6000` overloaded the shared host and was discarded.

## Changes

Simulated figures are per file, from `long_lived_churn_stays_within_its_costs`. Each row includes those above it.

| Change | Reason | Requests | Revocations | View requests |
|---|---|---|---|---|
| None | | 0.68 | 0.36 | 0.07 |
| A name is reclaimed with its inode | The lender looked for its own inodes among the next 16 ranges. Once a directory had that many lent names, none of them returned, while their inodes did | 0.63 | 0.35 | 0.08 |
| A walked directory is reclaimed after 16 s instead of 3 | The leader answers later walkers. 64 s gave no more | 0.62 | 0.31 | 0.08 |
| One view covers a directory's time and names; 1 in 64 unlinks tests the upgrade prediction, not 1 in 16 | `rmdir` requested two views in series | 0.61 | 0.31 | 0.05 |

The leader's cache of offers kept 97% of its space for entries that had been used or had come first, and those are stale within seconds. Once it was full, a new offer
survived about 1 MB of others, which is 0.3 s at 40,000 files/s. A walker that misses its offer needs two requests and two store reads, and keeps the locks until `rmdir` revokes them.
No small run fills the cache. This was found by reading, and has a unit test but no figure from a cluster.

## One first lookup

| Step | Round trips to the leader | Store reads |
|---|---|---|
| The writer's two directories, once for each pair of client and directory | 1; 2 for the first such client | 0 |
| The task directory | 2 for the first walker, then 1 | 0 |
| The file | 2; 0 or 1 if it was offered with the directory | 0 |

The commit starts during the second step and overlaps the third. [pipelined-commits.md](pipelined-commits.md) removed the wait for an earlier commit.

## Not built

| Candidate | Estimated gain | Why not |
|---|---|---|
| One request for the rest of the path | 0.25 messages a file | The kernel sends one component at a time, so a mount would have to read the path from its caller's memory. The commit, not the walk, is the longer branch |
| Prefetch the siblings of a directory that many clients walk | One round trip in a sixth of the lookups of seconds 200 to 500 | It moves 1.4 million first walks into the first minute, and removes none |
| Never reclaim a walked directory | 0.04 messages a file, less a request for each `rmdir` | Over a million more lock ranges, and a slower lock recovery |
| A borrower returns the items with the lock | 0.05 view requests a file | A new kind of grant |

Offering a new directory's files (f3a76ec) was suspected of costing messages. Without it the short simulated `churn` needs 0.58 requests and 0.37 revocations instead of 0.55 and 0.34, so it stays.
