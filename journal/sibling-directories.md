# Which sibling directories a walker gets

A client that looks up a second name in a directory expects to use all of them, and the shard added the free ones to its grant. For a path walk that was wrong in both directions.
Both causes came from traces of `churn` through mounts, with `RUST_LOG=logmerge_client::state=trace`. Simulated figures are from the `costs` tests.

## Too many: short-lived directories

In a node's `work` directory the free names are the task directories that other clients have walked through. With 24 mounts and `--time-scale 0.03`, every mount walks there twice in a period, and so got all of them.
Each `rmdir` then revoked about 12 clients, of which 4 had been there. Above eight holders none offers the inode with the name, so a second round followed. Those were 62% of all revocations.

A walker now gets no siblings while another client holds the directory's other names exclusively. The holder had that rule already, and the shard undid it.

| | Before | After |
|---|---|---|
| Simulated revocations for each file, with lifetimes of 0.2 to 4 s | 1.59 | 0.70 |
| Simulated `rmdir`, mean ms | 11.3 | 7.7 |
| Simulated `unlink` of another node's file, mean ms | 7.0 | 8.1 |
| `churn` on 24 mounts, files/s: ten saturated cores, no LTO, three alternating runs | 2,096; 2,171; 2,497 | 2,525; 2,609; 2,841 |
| Its `rmdir` in the first two, median ms | 24.6; 24.5 | 6.8; 6.4 |

The price is a request for each task directory that the guess had covered. On 600 mounts a client seldom walks twice through one directory in a period, so no gain is expected there.

## Too few: long-lived directories

Every client walks through each `node-N` in the end. The first walk costs a request for the name, and one to the creator's shard for the attributes: two of a first lookup's five or six round trips. On 600 mounts that is
1.4 million first walks, which last for minutes. The siblings' names did not come along, since a grant examines at most 1,024 held ranges, and attributes never came from another shard.

A name or the attributes of a directory are **popular** once eight requests have been granted since their release. A grant of such a lock examines 64 siblings in its shard. It adds up to four free, popular ones for each that the client already holds.

| Option | Verdict |
|---|---|
| Grant the whole range of names | Each later `mkdir` would revoke every client |
| The client requests the siblings' attributes in the background | Those requests revoke their holders, and the client cannot tell a long-lived directory from a task's |
| **The shard adds popular siblings** | Chosen. It revokes nothing, and the removal of such a directory has had many walkers before |
| The same without a limit from the client | 8,000 directories need twice the lock cache, so each miss would evict as much as it brings. A request now says how much of three quarters of that cache is free |

| Simulated | Before | After |
|---|---|---|
| Requests for a later client's first walk through one of 1,200 directories | 0.91 | 0.06 |
| Long-lived `churn` on 100 clients and six shard servers: requests for each file | 0.65 | 0.58 |
| Its first lookup; its remote `unlink`, mean ms | 10.3; 8.2 | 10.0; 7.2 |

That run creates files for only 12 s. **The gain through mounts and at full size was not measured.** Library clients gain nothing on `churn` (0.94 and 0.95 grants a file): they request `work` itself, and no attributes.
The price is that a silent client can delay the removal, move or `chmod` of a popular directory that it has never entered.

## Tried and left

| Change | Outcome |
|---|---|
| The holder learns at which ages of a file a lookup is followed by a change | A remote `unlink` of a file that was used in the last 2 s takes two hand-offs. Simulated requests fell from 0.75 to 0.72 a file with short lifetimes, and not at all with full ones. It was dropped for that. Later runs on 24 mounts, as above, had 9 to 17% fewer requests, and 3,100; 3,158; 2,256 files/s against 2,786; 2,858; 2,486. So it deserves a run on a quiet host. It is the commit "Try predicting a change from the age of the file" |
| Faster lock tables | They have 40% of a shard server's samples under 200 library clients. No function has over 4%, and the largest are B-tree searches. Nothing was changed |

## What stands in the way of a faster first lookup

Without first walks, a later walker needs three round trips and a sync, which is the least. The first walker of a task directory needs four. The p99 of 180 to 380 ms on 600 mounts did not appear on one host, where it is twice the median.

With short lifetimes, a second name in a task directory still moves all its files to the remote client, and their creator then requests them one by one. `rmdir` can need a second request, for the time and the names that remote clients have changed.
