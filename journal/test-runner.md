# One scheduler for all tests

**Problem.** CI took over 30 minutes on 32 cores. Test binaries, scenarios and guests ran one after another, each with its own runner, and the 452 scenarios ran 16 at a time although they mostly wait.
Expected failures were ignored whatever they did, and nothing checked that a test's assertions hold on an ordinary file system.

All figures are from one 32-core machine that also ran builds and other tests, at load averages of 60 to 190.

## Scheduling

| Option | Outcome |
|---|---|
| A `libtest-mimic` binary that lists the scenarios | Not built. It cannot name the tests of another binary, which the variants need |
| **Nextest's list and run wrappers** | Kept. Scenarios and variants appear as tests of the `cluster` binary, and a new scenario needs no compilation |
| One slot for each test | Not built. Tests use from 0.1 to over 5 cores |
| **A slot for each eighth of a core that the test used in an earlier run** | Kept. The supervisor waits for the processes that it kills, so that their CPU time is counted |

| Tests | Count | Sum of durations | CPU time |
|---|---|---|---|
| Scenarios | 418 | 9,700 s | 4,200 s |
| `posix::` | 215 | 2,800 s | 1,800 s |
| Other Rust tests | 839 | 2,100 s | 1,200 s |
| On ext4 | 263 | 2,600 s | 960 s |
| On XFS | 12 | 160 s | 120 s |

With half of the cores (`LOGMERGE_TEST_UTILIZATION=0.5`), the 1,813 tests outside guests took 668 s. The longest took under 300 s, so the total CPU time bounds a run, and no single test does.
The slowest scenarios repeat a fault for a fixed number of rounds or seconds. Shortening them would change their workload and gain nothing, so their sleeps stayed.

With the guests, that CPU time needs about two hours on two cores.

## Guests

| Attempt | Outcome |
|---|---|
| `-accel kvm` | This machine's `/dev/kvm` belongs to `kvm_pvm`, and its processor shows neither `vmx` nor `svm`. Debian's 6.1 printed one line in 15 s. Emulation boots it in 9 s |
| Debian's 6.12 with eight emulated cores | The first boot ended in `Oops: int3` in `sched_clock_cpu`. Inferred: one core ran code that another had just patched, which may also explain the [earlier hangs](bugs/checks-old-kernel-guest-is-slow.md). Guests now boot with one core and add the others |
| Guests at normal priority, beside other tests | Each got 0.8 to 1.1 cores, and one cluster elected no leader. The first guess was that the added cores stayed unused. But autogroups divide CPU time by session, and a native cluster has one for each node |
| **Niceness -10 for the guest's session** | 2.4 to 2.8 cores. Three tests took 33, 34 and 57 s instead of 172, 174 and 187 s. The load had also fallen from 150 to 80 |

A guest costs at least 50 s of CPU time, against 2 s for the same test outside, and 31 guests took 5,300 s. So only six race tests run on both stock kernels, with 200 rounds.
A seventh, `append_that_overlaps_a_remote_truncation_exposes_no_padding`, had not ended after 6 minutes on 6.12, and runs in no guest. It takes 109 s outside.

## The ext4 oracle

| Option | Outcome |
|---|---|
| An ext4 mode in each fixture | Not built: there are four |
| **A program that replaces the `logmerge` binary** | Kept. It mounts one image at each mount point, and no fixture or test changed |
| Skip a test when it first injects a fault | Not built. Nextest has no skip at run time, so hundreds of empty passes would be counted |
| **Select tests by the fixture functions that their source names** | Kept. A test that this misses fails on ext4, and is then listed |

The first images had 8 GiB. The scenarios that fill a file system filled them, and with them the machine's disk. An image now has the cluster's capacity, and at most 1 GiB.
Eight tests failed for unaligned `O_DIRECT`, which ext4 accepts with `data=journal`.

No test was found to be wrong. Those in `logmerge-specific.txt` either need two kernels, or assert more than ext4 gives:

- A read never sees part of a write. On ext4 about 250,000 reads were torn in 15 s.
- `sendfile` returns no zeros during a truncation. Ext4 returned 3,536 zeros in round 297.
- A listing is in the order of its names.

## What the stricter rules found

- Five expected failures passed in some runs, and are marked `nondeterministic`.
- `recover --confirm` had once exited 1 under load. The first guess was a changed confirmation code. In fact each round in which two stores miss a probe's timeout restarts the rollback's wait of 4.4 leases,
  and the command had a fixed deadline of 11.5 leases. One stop of 0.8 s made it take 23 s, and three made it fail after 35 s.
- A deeper test directory broke `pjdfstest`, since the path of a Unix socket has at most 107 bytes.

## Not done

The Python fixture still has `LocalCluster`, which runs `cluster up`, beside `NetworkCluster` and its subclass `LoopbackCluster`. Their methods of the same name differ, so merging them means rewriting about 160 scenarios.
