# The v0.1.0 baseline

Tag `v0.1.0` is commit c41a9ff32223722d969c2c5d262eb3ab2fefd229. Later speed claims are timed against it with these commands.

Each run had one 8-core AMD EPYC virtual machine to itself (Linux 7.3), with three servers, three stores, two workers, all clients
and default settings. The binary was built at `opt-level = 2` without LTO. One run each.

```sh
logmerge cluster up DIR --mounts 24 --store-capacity 8GiB
logmerge bench churn --warmup 180s --duration 300s [--rate 450] [--clients 600]
```

| `churn` | Files/s | First lookup p50, p99 | Wrong answers | Backlog, second half over first | Oldest unmerged commit | Merge attempts; workers |
|---|---|---|---|---|---|---|
| 24 mounts | 655 | 44, 89 ms | 0 | 1.21 | 9.7 s | 690; 26 |
| 24 mounts, `--rate 450` | 451 | 31, 94 ms | 0 | 0.97 | 9.9 s | 437; 26 |
| 600 library clients | 4,476 | 411, 973 ms | 0 | 1.05 | 32.6 s | 4,305; 2 |

The first run fails the benchmark's test for a flat backlog, which allows 1.10. No commit in it waited longer than the 10 s between cuts,
so merging was never behind; the bytes written between two cuts varied in a closed-loop run. The second run fixes the rate to separate the two.
Nearly every attempt ran under a different last-level parent: 14 per round through mounts and 105 through the library.

With 8 mounts on the same kind of machine:

| Check | Result |
|---|---|
| `/usr/include` (8,758 entries): `tar -x`, `diff -r`, `mv` and `rm -r` on four mounts | Identical; 23 s, 27 s and 6.5 s for all but `mv` |
| 1 GiB of random bytes | Written in 6.6 s; the same MD5 on another mount |
| SIGKILL of all 16 processes under `churn` and four writers that `fsync` | Up again in 11.5 s; all 10,453 files present or absent as acknowledged |
| Leader, store and worker killed under `churn` | No error; longest create-and-rename 2.3 s, 34 ms and 47 ms |
| Everything deleted, then `merge wait` | 90 bytes used, against 79 when new; `fsck` clean |

What the figures pointed at: a file cost 51 FUSE requests, and 600 clients were slower than 240.
