# One host, with the intent log and quotas

[A later series](one-host-final-0.4.0.md) has replaced these runs in the manual. They had its hardware and commands, with 5 s and a new cluster for each workload. None was discarded, and logmerge had no wrong answer or error.
Each of three rounds ran release builds of 0a3338e, then MooseFS (which syncs no metadata and gives stale answers), then a16e638a. MooseFS ran under the benchmark of a16e638a.
Steal time is in parentheses, as seconds summed over 32 cores.

| Runs 1; 2; 3, on 24 mounts | a16e638a | 0a3338e | MooseFS |
|---|---|---|---|
| `private`, files/s | 17,491 (2); 17,646 (3); 16,059 (1) | 7,190 (1); 7,646 (0); 6,408 (5) | 1,891 (0); 2,109 (0); 1,921 (1) |
| `churn` | 4,302 (1); 4,408 (2); 4,285 (0) | 3,316 (2); 3,629 (0); 3,364 (24) | 1,885 (1); 2,093 (0); 1,896 (5) |
| `shared-directory` | 2,672 (0); 2,714 (0); 2,660 (0) | 2,445 (1); 2,617 (1); 2,277 (9) | 1,885 (0); 2,044 (0); 2,029 (0) |
| `pipeline` | 3,397 (1); 2,938 (10); 3,379 (1) | 2,758 (1); 2,991 (0); 2,901 (4) | 805 (0); 887 (0); 1,066 (0) |
| `fsync` | 6,071 (0); 6,049 (6); 5,859 (0) | 2,293 (1); 2,472 (1); 2,471 (2) | 1,970 (0); 2,042 (0); 2,029 (1) |
| `append`, records/s | 3,695 (0); 3,515 (0); 3,502 (0) | Not run | Not run |
| `append`, longest call, ms | 271; 283; 289 | | |
| `fsync` call, p50 / p99, ms | 1.4 / 2.5; 1.5 / 3.3; 1.4 / 2.8 | 4.6 / 6.6; 4.4 / 6.3; 4.8 / 7.2 | 8.5 / 15.5; 8.2 / 15.3; 8.1 / 15.2 |
| `churn`, first lookup, the same | 7.2 / 15.9; 7.3 / 14.8; 7.2 / 16.6 | 5.9 / 11.0; 5.5 / 10.6; 7.0 / 14.8 | 1.4 / 2.3; 1.3 / 2.2; 1.4 / 2.7 |
| `shared-directory`, the same | 3.9 / 8.0; 3.9 / 8.0; 4.0 / 7.9 | 3.5 / 7.6; 3.3 / 7.2; 4.3 / 11.0 | 0.4 / 0.9; 0.4 / 0.7; 0.4 / 0.9 |
| `pipeline`, the same | 3.8 / 25.4; 4.9 / 28.4; 4.4 / 22.5 | 3.1 / 30.9; 2.8 / 29.4; 3.4 / 33.3 | 1.2 / 1.9; 1.1 / 2.6; 1.2 / 2.0 |
| `pipeline`, longest call, ms | 1,011; 1,107; 612 | 772; 476; 478 | 1,996; 1,921; 2,022 |
| `pipeline`, wrong answers | None | None | 14; 11; 17 |

| Ratio of medians | To 0a3338e | To MooseFS | Target, to MooseFS |
|---|---|---|---|
| `private` | 2.4 | 9.1 | 10, missed |
| `churn` | 1.3 | 2.3 | 6, missed |
| `shared-directory` | 1.1 | 1.3 | 4, missed |
| `pipeline` | 1.2, with overlapping ranges | 3.8 | 5, missed |
| `fsync` | 2.4 | 3.0 | |

- 0a3338e also lacks the directory cache. Against the quiet runs of [builds that have it](one-host-with-directory-cache.md), on other machines, `fsync` has doubled, and the three workloads that share files have gained nothing.
- The first lookup's median is higher than that of 0a3338e in the quiet runs of all three, at higher rates.
- No run of `private` at a16e638a was in a steady state, nor were MooseFS's first of `private` and last two of `churn`. Those rates are too high.

## Quotas

`scripts/measure-quotas` at a16e638a, edited to time 8 s after a warm-up of 14 s. `on` sets 42 limits. The second pair ran `on` first.

| Pair, off / on | Files/s | Ratio | Steal, s | First lookup p99, ms | Longest call, ms | Messages to the leader for each file |
|---|---|---|---|---|---|---|
| 1 | 6,193 / 6,036 | 97% | 2 / 1 | 11.8 / 18.2 | 29 / 220 | 1.94 / 1.99 |
| 2 | 5,440 / 4,402 | 81% | 25 / 48 | 14.9 / 21.5 | 30 / 296 | 1.96 / 2.16 |
| 3 | 6,002 / 5,785 | 96% | 1 / 0 | 12.5 / 21.0 | 27 / 232 | 1.96 / 2.02 |

The two quiet pairs meet the target of 95%, and the one with steal time misses it. In every pair, quotas raise the first lookup's p99 by about half and the longest call about eightfold. The longest calls were [probably in the warm-up](replay-and-projects.md#the-longest-call-under-quotas).
A file took 0.011 to 0.015 grants, and no credit was revoked.
