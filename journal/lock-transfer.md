# Moving files between nodes

A file that another node reads must be committed first, and its locks must move. In the first version that took 40 ms at a 2 ms
round trip, and `churn` cost the leader 6 packets per file. A bare echo server on the test machines handles 94,000 packets a second.

Unless stated otherwise, figures come from `cargo test -p logmerge-fs --test costs -- --nocapture`: 20 library clients that make the
calls of a mount, on a simulated network with a 2 ms round trip, a 2 ms `fdatasync` and free CPU. Packets exclude Raft and TCP
acknowledgements. The runs are short, so the counts include set-up and idle lease renewals.

## Roofline

A lock that nobody holds costs 2 packets and 2 ms, a revocation 4 and 4 ms, and a commit 2 and 10 ms (three round trips and two
syncs). The first lookup in `churn` moves the task directory's name, then the file's name, with one commit: 18 ms and 10 packets.

| Per file (`pipeline`: per task) | Lock requests | Revocations | Commits | Leader packets | Blocks read | Blocks, bytes written per replica |
|---|---|---|---|---|---|---|
| `churn` | 1.65 → 0.59 | 1.26 → 0.44 | 0.15 | 6.0 → 2.9 | 1.6 → 0.6 | 1.2, 3.3 KB |
| `shared-directory` | 5.0 → 2.1 | 2.1 → 1.1 | 1 | 15.6 → 9.6 | 3.9 → 0.02 | 5.6, 10.7 KB |
| `pipeline` | 94 → 17 | 60 → 15 | 1.8 | 279 → 69 | 30 → 2.9 | 14, 70 KB |
| `fsync` | 0 | 0.6 → 0 | 1 | 3.9 → 2.3 | 0 | 4.2, 5.1 KB |

| Mean / p99 in ms | Before | After |
|---|---|---|
| `churn`: first lookup, then read | 39.6 / 60, 5.2 / 8 | 16.5 / 18, 0 |
| `churn`: remote unlink; local unlink | 26.7 / 46; 1.6 / 14 | 8.6 / 18; 0.1 / 2 |
| `shared-directory`: lookup, read, unlink (means) | 27.0, 4.3, 6.0 | 13.8, 0, 0.4 |
| `pipeline`: execute, read outputs, remove (means) | 106, 97, 168 | 26, 17, 28 |

## Fewer messages

| Change | Gain |
|---|---|
| Transfers (a release carries the child's lock and the items), loans and upgrade prediction. Built together, and not measured apart | `churn` 6.0 → 3.8 packets, `shared-directory` 15.6 → 9.7, `pipeline` 279 → 70. These include the next row |
| Credit returns and voluntary releases wait for the next packet | `fsync`, which has no transfers: 3.9 → 2.9 |
| A path walk gets only a directory's attributes, not its names | `churn` 3.8 → 3.5, `fsync` 2.9 → 2.3 |
| A dirty directory time moves with a predicted unlink; a second reclaim; offers are kept longer | `churn` 3.5 → 3.4 |
| A directory that is being written does not move whole to a walker | `churn` 3.4 → 3.3 |
| An offer stays while it is used, and only its first 8 grants are loans | `churn` 3.3 → 3.0 |
| The kernel's cached attributes are invalidated so that a file can be offered (12 real mounts) | `pipeline` 13 → 2 inode revocations per task |
| An idle writer downgrades 1,024 inodes at once (4 real mounts) | `scan` 1.2 → 0.01 revocations per operation |

What failed:

- Moving an idle directory whole was the first policy. A node's `work` directory then goes to every walker, and its next `mkdir`
  revokes them all. Downgrading idle regions brought that back until path walks stopped counting; the cost test caught it.
- Not keeping large offers for later readers slowed `pipeline`'s removal from 28 to 53 ms, and keeping them without file data to 39.
- Halving the uncommitted Raft entries, to save packets, made overlapping commits take more than one round trip. It was reverted.
- An operation could livelock when each of its releases gave up, unasked, another lock of its next request.

Both of the client's model tests fail if the leader passes on a kept transfer without checking that it is current.

## The leader's cost

On real machines 600 library clients ran `churn` at 8,500 files/s, and at 5,600 after the transfers, with no CPU saturated.

1. The guess of a lock convoy was wrong: 600 simulated clients at 40,000 files/s had a first lookup p99 of 22 ms.
2. The guess of a packet limit was wrong too, though four runs had all stopped near 70,000 segments a second. The leader's sockets had
   unread data. One core gave 9,700 files/s and eight gave 8,200: threads were waiting for the soft state's mutex, and waking one costs
   about 50 µs there. A message cost 71 µs, 28 of them under the mutex.
3. The development host was too loaded to show any of this: the leader waited 133 s for a core in a run in which it used 16 s.

So these changes were made without a figure for each:

- A request no longer scans every waiter, or the 600 holders of each directory on its path.
- One task handles all lock messages, in batches, and wakes streams after it has unlocked the mutex.
- With `relay_sessions` the followers terminate the clients' connections and batch their messages. The extra hop raised the simulated
  first lookup from 16.5 / 18 ms to 26 / 38, with two clients in three relayed and 4 messages per packet. The one task and relays together
  took the real machines from 8,200 to 18,000 files/s. Relaying now starts at 128 clients, with 10 messages per packet.
- Cloning a key allocates nothing, a range update searches the table once, and a first request lists only the missing locks.
  With these, every client relayed and 4 server threads, the real machines reached 24,000 files/s with the clients' 40 cores 80% busy.
  The lock task was 62% busy, at 20 µs per message.

The first 100 s of `churn` on 600 clients cost about twice as many requests as the rest, because each of 360,000 pairs of clients looks
up two directories once.

## Not built

The first candidate was built later ([first-lookup.md](first-lookup.md)), and so was a cheaper `readdir` ([listing-snapshots.md](listing-snapshots.md)).

| Candidate | Why not |
|---|---|
| The commit record carries the release | Saves one round trip of 16.5 ms. If the stream breaks, the client cannot know whether to report the lock, so reports would need conditional entries |
| Lock tables sharded by inode group | A request is granted atomically across groups |
| One block per small commit | Changes the node format; the blocks of a commit already share one request and one sync |
| `readdir` without revoking the writers; no store read for an absent name in a shared directory | Neither was the limit of a measured run |
| Fewer runtime threads | With 8 mounts on a loaded host, one thread per process used 30% less leader CPU per file but ran 3,100 to 3,500 files/s against 4,000 to 4,200 |
