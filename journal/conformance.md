# xfstests, and the promises of the earlier manual

A model ran these checks. They found no lost data and no undocumented wrong answer.

## xfstests

The generic tests of the group `quick` in xfstests 51346b3c ran on a release build of 850d008a, with Linux 6.18, on four cores of a host whose load was 100 to 220. xfstests is under the GPL, so none of it is in this repository.

| Choice | Reason |
|---|---|
| Each test had private namespaces and two new clusters on tmpfs, for `TEST_DIR` and `SCRATCH_MNT` | No test can disturb another. After each test that ended, `fsck` checked both clusters, and found no problem |
| Each script ran directly, and its output was compared with the expected one | `check` writes to the host's kernel log and to debugfs |
| `FSTYP=fuse`, with a wrapper that calls `mount.logmerge`. Seven functions of `common/rc` look a mount up by its mount point | xfstests finds a mount by a device name of its own choice |
| `fsstress` calls `syncfs` instead of `sync` | It would flush the whole host |
| 210 of the 656 tests were left out, by a search of their text | They use device-mapper (93), disk quotas (30), encryption or verity (36), swap (16), or sysctls, `drop_caches`, loop devices and the like (35) |

| Result | Tests |
|---|---|
| Passed | 166 |
| Failed | 10 |
| Skipped themselves | 270: reflinks or deduplication (136), FIEMAP (22), shutdown (14), and other features, block devices or missing programs |

An earlier tester reported 166 passes, 9 failures and 1 timeout at 0a3338e. That run's selection and method were not kept, so the counts are not comparable test by test.

| `generic/` | Failure | Cause |
|---|---|---|
| 003 | The access time does not change | `noatime`, documented |
| 184, 306, 434 | A device node cannot be opened | `nodev`, documented |
| 633 | A set-user-id program does not change its uid. The test's later cases do not run | `nosuid`, documented |
| 020 | `ENOSPC` after 256 xattrs; it expects 1,000 of any FUSE file system | That limit is documented |
| 213, 568 | `fallocate` beyond the free space succeeds; a write to an allocated range uses space | It reserves none, as documented |
| 504 | `/proc/locks` lacks a lock whose process has exited | In a PID namespace tmpfs fails too. But a mount's `flock` and `fcntl` locks are never listed, which the manual did not say |
| 394 | `ulimit -f unlimited` fails in the test's cleanup | The host grants no `CAP_SYS_RESOURCE`. The rest of the output is as expected |

- Four tests exceeded the first limit of 120 s. With a longer one all passed, and they count so: 069, 112 and 748 in 81 to 134 s, and 346 in 506 s.
- 346 stores through a mapping while another thread calls `pwrite` on the same pages. It made about 370 writes a second on that loaded host. The cause was not examined.
- The harness first counted 035 as a failure, because that test writes its expected output to another path.
- Nearly every unmount logged the warning "notification failed", since this kernel refuses a notification on an ended connection with `EINVAL`. That is fixed.

Each [unsupported call](../docs/using/semantics.md#unsupported-calls) but `RENAME_WHITEOUT`, which xfstests probes, was then tried by itself.

## The manual of 0a3338e

| What it shows | Check, on 850d008a | Result |
|---|---|---|
| 60 command lines, and each option in its text | Compared with `--help` by a script. About 20 were also run, as was a rolling restart | Only `--no-loop-device` is gone, and the changelog has the step |
| 35 settings | One cluster ran with all of them, at their old defaults | Accepted |
| The metrics of its table and of `alerts.yml` | Read from three servers, a store and a mount | Present. `relayed_commit_seconds` needs a relay, and was found only in the source |
| The fields of `status --json` | Read from that cluster | Present. The fields of lists that were empty were found only in the source |
| The library's example `two_clients` | Its source is unchanged | It runs, at eee9eecb |
| `scripts/test-scenarios`, `scripts/test-old-kernel` | | Gone without a note, which the changelog now has |

The 13 tests of `stored_cluster::`, which open clusters of formats 1 to 4 and replay their logs, passed at eee9eecb.

## A fresh clone

All ran in a new clone of be05b68f, on a host that had the build's dependencies. The first two reused an earlier build's target directory. `scripts/test` was not part of this check.

| Command | Result |
|---|---|
| `scripts/demo` | Passed, with a clean `fsck` |
| `scripts/build-package` | Installed with `dpkg` in an overlay, without systemd. `mount -t logmerge` served a file, and a snapshot of it |
| `cargo install --locked --git file://CLONE logmerge` | Built without the repository's `.cargo/config.toml`. The README's commands ran on that binary |
