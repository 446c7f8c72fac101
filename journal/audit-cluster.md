# Audit of witnesses, group splits and the shard feed

A model that wrote none of these mechanisms read their code and ran them on real processes, with development builds on one busy host. It found one hang, and no loss or wrong answer.

Each mount wrote and synced files of known contents, and recorded every acknowledgement outside the cluster. Afterward those files were read back and `fsck --read-data` ran.
An overwritten file made that check fail.

## The hang

A witness set changed only when the old set had recorded the change. That takes two witnesses or half of the stores. With two witnesses and four of seven stores dead, the groups moved after
`store_failure_timeout`, but no commit returned. The build before the replacement of witnesses had continued, since its witnesses followed the first group.

| Option | Why not, or why |
|---|---|
| Require the lost stores to start on empty directories | An automatic repair would need an operator, and a removed store cannot start |
| Replace a set whenever it cannot record | A leader that is cut off for a moment would skip the joint change |
| **Replace it in one command if it could record with the stores that are inactive and silent** | Those were drained, or were down for `store_failure_timeout` |

With a timeout of 15 s, the first `fsync` returned after 15.4 s. Before, it had not after 50 s; the earlier build took 20.1 s. The test is `outages::commits_resume_when_most_stores_are_replaced`.

Such a replacement leaves a gap, as every change of the witnesses did in format version 3. If the lost stores return, all servers start on disks from before it and no other store answers, the old log passes its verification.
`witness_model.rs` does not model this replacement.

## What held

| Faults | Load | Result |
|---|---|---|
| Five servers, eight stores: two witnesses killed, the leader killed during their replacement, then often the other four servers restarted | 18,000 `churn` files | `fsync` returned within 7 s |
| All servers on disks from before a replacement, first with only the two dead witnesses, then with all stores | | No leader. Service resumed on the current disks, one of them empty |
| 12 stores: links of 1 to 20 Mbit/s at the stores, the servers or a client; up to six stores cut off, two witnesses among them | 8 MiB files | No fence, and no needless replacement |
| Growth from 6 to 20 to 34 stores and 1,024 groups, with ten kills of stores or the leader | 21,000 `churn` files | Clean |
| 0a3338e killed with unmerged trees while growing from 12 to 36 stores; upgraded, split and finalized, with four more kills | Twice, once with `repair_rate=128KiB` | Clean |
| Shard servers added, killed, paused and drained; servers killed and paused; about 40 events in each of four runs, one with `raft_log_size=1MiB` | 48 library clients: 233,000 `churn` files and 31,000 of `shared-directory` | No wrong answer or error. The longest call took 3.3 s. One run lacks the final read and `fsck`, by a mistake in the script |
| `faults run` with five servers, seven or eight stores and shard servers | 70 faults, 126,000 operations | No violation |

The kernel lacked `netem`, so no link had added latency or random loss. No run set `failure_domain`; six of 12 stores stood in for a rack.
