# One host, 24 mounts, beside the peers

Commit ce96559, default settings, through mounts, on a quiet 32-core EPYC virtual machine with Linux 6.18 and one disk. The systems ran
alternately: logmerge three times, MooseFS twice, CephFS once. The runs are short and are not sustained figures.

```sh
logmerge cluster up DIR --mounts 24 --store-capacity 12GiB
options='--time-scale 0.05 --warmup 4 --duration 4 --keep'
scripts/benchmark-mounts DIR "private $options" "churn $options" 'shared-directory --duration 3 --keep' \
    'pipeline --duration 3 --keep' 'fsync --duration 3 --time-scale 0.05 --keep' 'populate --items 60k' 'scan --duration 3' 'sequential 4096'
```

| Files or operations a second | logmerge | MooseFS | CephFS | Median against the best peer's best run |
|---|---|---|---|---|
| `private` | 20,100 to 22,800 | 1,400 to 1,750 | 530 | 12x |
| `churn` | 7,360 to 8,760 | 1,490 to 1,570 | 307 | 5.5x |
| `shared-directory` | 3,000 to 3,910 | 1,460 to 1,600 | | 2.3x |
| `pipeline` | 3,120 to 3,580 | 1,080 to 1,210, with 13 to 17 wrong answers | | 2.7x |
| `fsync` | 3,640 to 4,410 | 1,520 to 1,560 | | 2.7x |
| `scan` | 8,660 to 9,330 | 15,300 to 16,700 | | 0.55x |
| Write of 4 GiB, MB/s | 313, 336, 478 | 317 to 371 | 363 (2 GiB) | 0.9x |
| Read of it on another mount, MB/s | 1,100 to 1,200 | 254 to 746 | 725 (2 GiB) | 1.6x |
| `tar -x` of 792 entries, s | 0.23 to 0.25 | 2.4 to 2.5 | | 10x |
| `diff -r` of them on another mount, s | 0.59 to 0.67 | 0.9 to 1.0 | | 1.5x |
| First lookup at peak `churn`, p99, ms | 9.2 to 11.6 | 2.2 to 2.7 | 109 | |
| The same at half that rate | 17 to 19 | | | |

MooseFS does not sync its metadata log. CephFS had 8 MDS ranks, but the benchmark's directories were not pinned to them. The `scan` tree is
smaller than the caches, and its creators still held their locks. The stores and chunk servers read from the page cache.

## Roofline of `private`

With each caller pinned to a core, logmerge ran 70,900 to 74,000 files/s. `examples/memory_file_system.rs`, with each daemon pinned to its
caller's core, ran 191,000 to 197,000. That is 37%.

A caller waits about 6 times per file for that file system, and 13 times for ours on this kernel. Coherence adds the lookups of the rename's source
and of the deleted file, and cluster-wide `fcntl` locks add FLUSH. The rest is presumably the parent's GETATTR after each change, which Linux 7.3
does not send. At equal cost per request the limit is thus 46%. Caching a created file's name would remove one wait in 13; see
[kernel-metadata-cache.md](kernel-metadata-cache.md).

## The other limits

- `churn`, `shared-directory`, `pipeline`, `fsync` and the first lookup each wait for a commit. `fsync` puts that at about 5 ms, with three stores
  and three servers syncing to one disk.
- `scan` waits for lock requests. At first each one also revoked the idle creator, and it ran at 5,500 to 6,000.
- A sequential write puts three copies on one disk, to which `dd` writes 1.7 GB/s: a limit of 570 MB/s. Two runs with 2 GiB reached 489 and 554.
  A store starts the writeback of each MiB at once, and a client keeps 8 MiB in flight. Neither change was measured by itself.

## Memory

An idle mount has an RSS of 23 to 24 MiB. The highest peak in these runs was 262 MiB. After 340,000 files per mount, `private`, `scan` and a
500 MiB write, which fills the caches, it was 356 MiB.

## Second series: commit d3304b2

The method is in [earlier-builds.md](earlier-builds.md#one-host). Each round ran v0.1.0, MooseFS and d3304b2, in that order. No run was discarded. The host
disturbed the third run of d3304b2: its virtual CPUs waited 130 s in total, against 6 and 19 s. The single runs at other client counts and on 50 million
items belong to that run. MooseFS ran all workloads but `scan` on one cluster per round. Its `scan` tree was built once through mounts, and it was restarted
before each scan.

| Rounds 1, 2, 3 | logmerge | MooseFS or in-memory | Ratios |
|---|---|---|---|
| `private` | 22,804, 24,705, 30,741 | 1,563, 1,662, 1,695 | 14.6, 14.9, 18.1 |
| `private`, pinned, against in-memory | 72,553, 75,369, 67,901 | 190,682, 210,122, 179,453 | 38.0%, 35.9%, 37.8% |
| `churn` | 6,641, 6,431, 6,546 | 1,296, 1,259, 1,469 | 5.1, 5.1, 4.5 |
| `shared-directory` | 3,747, 3,707, 3,521 | 1,233, 1,187, 1,356 | 3.0, 3.1, 2.6 |
| `pipeline` | 3,631, 3,839, 3,500 | 1,027, 887, 1,160, with 9, 13 and 9 wrong answers | 3.5, 4.3, 3.0 |
| `fsync` | 4,837, 4,878, 4,472 | 1,113, 1,098, 1,199 | 4.3, 4.4, 3.7 |
| `scan` | 18,170, 17,658, 16,616 | 9,955, 8,733, 8,570 | 1.83, 2.02, 1.94 |
| Write, MB/s | 533, 530, 478 | 391, 340, 345 | 1.4, 1.6, 1.4 |
| Read, MB/s | 1,091, 1,064, 1,009 | 833, 749, 859 | 1.3, 1.4, 1.2 |
| First lookup p99 at half of peak `churn`, ms | 7.44, 6.82, 7.70 | | |

- `scan` is at its target of 2x only by the ratio of the medians; two of the three rounds are below it. [cold-reads.md](cold-reads.md) has the changes.
- The write's gain over the first series is not a speed-up of the code. See [store-layout.md](store-layout.md#streaming).
- CephFS ran `private` at 2,433 files/s, against 530 in the first series, and so became the best peer. That run, and our first, had not reached
  equal rates of creates and deletes. Our slowest run is 9.4 times as fast.

### Pinned `private` misses 40%

With `--time-scale 0.02` and 4 s, three runs had reached 39, 41 and 42%. At 0.05 more files outlive a commit, which is written on the caller's core.
In a profile of one pinned pair on Linux 7.3, 64% of the daemon's time is in its `read` and `writev` calls, with their context switches. The client's
operations take 21%, in which no function exceeds 3%, and the runtime thread, which commits, 5%.

| Attempt | Gain |
|---|---|
| Caching the name of a new file (kept) | 8% |
| Fewer placement checks (kept; applies only if the daemon is not pinned) | 8% |
| Huge pages for the heap | -2 to 3% in six pairs, for 14 to 22 MiB |
| `SCHED_BATCH`, so that RELEASE and FORGET do not preempt the caller | -5 to 1% in six pairs |
| Fat link-time optimization with one codegen unit | 42, 46 and 42% instead of 39, 41 and 42%, while the machine's speed drifted by 20%. The build takes five times as long |

The five waits beyond the in-memory file system's six are FLUSH, two GETATTR of the parent that only older kernels send, and the LOOKUP of the directory and
of the file at the delete. A TTL of seconds would remove those lookups in these runs, but not at the real lifetimes of 5 to 180 s.

### CPU time of a pinned file

Variants ran at the same time on different mounts of one 24-mount run, which removes the drift of the machine. At 9d13591 a file took 319 µs: 98 in the caller,
101 in the FUSE thread's system calls, 101 in its own code, 15 in commits and 3 in merges. There were 26 context switches. In a profile, no data structure of that
thread exceeds an eighth of its own code's time.

| Variant, on 3 to 12 mounts each | Files/s against the same run's unchanged mounts |
|---|---|
| a3120ed, before the FUSE thread removed expired items itself instead of a runtime thread | -6% |
| Reused allocations and fewer table searches (69a1ac3 and ea1eab4, kept) | +1% |
| No merge worker in the mount | +1% |
| Huge pages for the heap | -1% |
| The allocator returns no memory | -2% |
| `--local-posix-locks`, which removes FLUSH | -2% |
| The allocator of glibc | -3% |
| `SCHED_BATCH`, with 23 context switches | -4% |
| `SCHED_FIFO` | -10% |

Removing FLUSH cannot cost time, so differences of 2 to 4% are within the noise. Wrong guess: that the number of requests alone decides.

The example sends the 8 requests of the target's definition: 6 for which the caller waits, RELEASE and FORGET. It gets there with TTLs of an hour, no
`default_permissions` and no FLUSH. No way was found to remove one of our other five without weakening coherence, permission checks or `fcntl` locks.

## Third series: commit 269b5ba

Only `private` and `scan`, by the same method. Each round ran MooseFS, CephFS, logmerge and the example, in that order, and no run was discarded. During the
last two, the virtual CPUs waited 204, 167 and 25 s for the host; during the peers, 35, 29 and 6 s.

| Rounds 1, 2, 3 | logmerge | Reference | Ratios |
|---|---|---|---|
| `private`, against CephFS | 23,417, 22,082, 24,467 | 416, 2,440, 2,436 | 56, 9.1, 10.0 |
| The same, against MooseFS | | 1,433, 1,712, 1,667 | 16.3, 12.9, 14.7 |
| `private`, pinned, against in-memory | 55,379, 56,533, 61,009 | 159,643, 156,520, 160,592 | 34.7%, 36.1%, 38.0% |
| The same without the last commit (`started_files_per_second`) | 61,835, 58,029, 68,007 | 159,683, 156,549, 160,623 | 38.7%, 37.1%, 42.3% |
| `scan`, against MooseFS | 19,463, 18,202, 22,444 | 9,238, 8,495, 9,432 | 2.11, 2.14, 2.38 |

- **`private` misses both of its targets**, with medians of 9.6x and 35%. Neither is better than in the second series, which ran on another machine. The gain of
  the [limit on moves](fuse-thread-placement.md#why-24-callers-keep-moving), seen in runs of 4 s, is therefore not confirmed at this length.
- In rounds 1 and 3 the pinned run ended 1.15 s after its last create was due, and in round 2 after 0.26 s. That time includes the last commit. The cause of the
  difference was not investigated.
- Only the slow CephFS run deleted as many files as it created.

## mdtest

One run of `mdtest -F -n 1000` at 4bbb544, with 24 ranks on 24 mounts of the 32-core development host (Linux 7.3). It lasts under a second per phase and
does not sync, so it mostly measures the clients' caches. With Open MPI, the attempt on MooseFS in a network namespace printed nothing.

| Per second | Create | Stat | Remove |
|---|---|---|---|
| Private directories (`-u`) | 108,700 | 204,500 | 131,300 |
| One shared directory | 15,800 | 146,400 | 109,200 |

MPICH works there. mdtest refuses `-N` with several `-d` paths, so each rank is given its own mount instead. `-N 1` then makes each phase run on
another mount than the last, and an `fsync` of the root puts the commit inside each phase's time:

```sh
mpiexec -launcher fork -n 24 sh -c 'mdtest -F -n 1000000 -W 5 -N 1 [-u] -d mnt/$PMI_RANK/test --run-cmd-after-phase="sync mnt/$PMI_RANK"'
```

These single runs of mdtest 4.2.0+dev were made at a load average of 90 to 150 on 32 cores, so they show only large differences. CephFS ran with `-W 1`.

| Per second | Create | Stat | Open | Remove |
|---|---|---|---|---|
| Private directories: logmerge | 38,400 | 58,600 | 47,200 | 12,400 |
| MooseFS | 6,300 | 14,200 | 9,700 | 5,800 |
| CephFS, 8 ranks with distributed pinning | 560 | 810 | 1,800 | 630 |
| One directory: logmerge | 4,100 | 3,100 | 4,900 | 1,500 |
| MooseFS | 7,300 | 16,100 | 9,800 | 8,400 |
| CephFS, 1 rank | 660 | 740 | 3,900 | 400 |

We lose every phase in one directory, presumably because nearly every name needs its own lock transfer.

## Fourth series: commit 677918f

Only `private`, with `--warmup 9 --duration 20`, to halve the weight of the last commit, and to test fat link-time optimization with one codegen unit ("fat"). MooseFS did not run. The
virtual CPUs waited 295, 198 and 124 s for the host. Only the last round's pinned default build, example and CephFS had a quiet host (7 s).

| Rounds 1, 2, 3 | logmerge | Reference | Ratios |
|---|---|---|---|
| Pinned, against in-memory | 55,151, 54,502, 72,150 | 153,637, 153,205, 165,831 | 35.9%, 35.6%, 43.5% |
| The same, fat | 56,593, 59,406, 59,525 | | 36.8%, 38.8%, 35.9% |
| Not pinned, fat, against CephFS | 19,000, 22,655, 22,365 | 1,549, 1,089, 1,444 | 12.3, 20.8, 15.5 |

The median share is still 36%, although the one quiet pair exceeds 40%. CephFS is slower over 20 s than over 10, and its deletes still lagged. The fat build took 368 s
instead of about 80, and was not adopted. `docs/performance.md` keeps the third series, which has the default build and both peers.
