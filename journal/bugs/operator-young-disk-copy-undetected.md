# Servers on a recent disk copy lost acknowledged commits and reported health

It was a documented limit. A tester (a model) showed it with `operator/young-disk-copy-undetected`: three files that were synced just before a crash vanished.

**Cause.** A store recorded the log's position only twice a second.

**Fix.** The leader acknowledges a commit only when two **witnesses**, the stores of the first placement group, have synced its position.

| Rejected | Why |
|---|---|
| Each block write carries the client's last position | It would pass the script, but each dead client's last commit could still vanish |
| A majority of all stores | Every store would sync for every commit, and one large host could block commits although each group has two replicas up |
| The stores poll faster | A store needs 2 s to give up on a dead leader, which every failover would wait for. The periodic poll remains, and also counts |

**Test.** `disks_that_lack_only_the_last_commit_are_detected`, with 1, 3 and 7 stores.

**Cost.** One more round trip and sync for each commit, shared by concurrent ones. In the simulated `fsync` workload the leader handles 6.1 packets for
each commit, where the limit was 2.6. A call on another client's uncommitted file takes up to 7 steps, where the limit was 6.

**Not covered**, from reading. Only commits wait: ids that were allocated, and blocks that a merge freed, in the last half second before the crash are not
witnessed. Nor is a commit certain to be noticed if a witness was replaced in that half second and both stores that recorded it stay down.
