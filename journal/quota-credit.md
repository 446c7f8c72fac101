# Quota credit

## Problem

A limit must hold on any number of nodes at once, without a round trip for each file, and without refusing a commit or a replay: by then the call has returned.

## Options

Only the chosen design was built. The others were rejected by argument, so they have no numbers.

| Option | Why not |
|---|---|
| Credit as the leader's soft state, like admission credit | A new leader knows no holding until every client has reported, so a client that dies with the leader stops each limited id for 11 s. After a fence and then a failover, nobody knows what the replay can add |
| No messages while the headroom exceeds all admission credit | Admission credit bounds dirty bytes, not usage: one `chown` or rename moves a file of any size. It also adds a state, and a transition at which every client commits |
| A removal returns credit at once | A client above a lowered limit could still replace one file by another. The intent log can also publish a creation without the removal that follows it |
| Free a fenced client's credit at the fence | Its replay then exceeds the limit. Three tests fail with that change |
| Returns as differences | A lost message leaks credit or counts twice. Totals need no sequence numbers if no grant can cross them, so an id has no grants during its revocation |
| **Replicated credit, stated as totals, and revoked from all holders before a refusal** | Chosen. A grant costs a share of one Raft entry |

A fence forces a choice, since nobody can tell a dead client from one that will replay. Its credit stays for 180 s, and is at most a quarter of its share of the headroom. Idle clients hold none.
So a limit is exceeded only by a replay after that time or by a writeback, and `EDQUOT` comes early only during that time.

## Cost

`scripts/measure-quotas BINARY on|off`: `churn` through 24 mounts on one 32-core virtual machine, default settings before the intent log was on, `--time-scale 0.1`, 30 s after a warm-up of 25 s.
`on` sets 42 limits under load, so each file is charged to three. The runs alternated.

| Pair | Files/s, off | On | Steal, off / on | Messages to the leader for each file, off / on | Grants for each file |
|---|---|---|---|---|---|
| 1 | 2,916 | 1,711 | 684 / 634 s | 2.13 / 2.83 | 0.023 |
| 2 | 3,458 | 1,791 | 403 / 594 s | 2.18 / 3.12 | 0.022 |
| 3 | 5,565 | 5,469 | 48 / 6 s | 2.10 / 2.19 | 0.013 |

In the first two pairs the host withheld a quarter to over a third of the cores' time, and the rate within one run varied up to threefold, with and without quotas. Only the third compares the two: 98%.
One pair is too few to show the target of 95%. No run had a revocation in its timed phase. The message counts include the last commit and the end of the run.

A client asks about once in one or two seconds for each id in use, at any rate. One library client writes 10,000 files with at most 10 grants, and with none if there is no limit.

## Failures

- The race test with removals hung. A prefetch that started between two streams was never sent, and later operations waited for its answer. Requests are now cancelled when a stream opens, and not when one closes.
- Near a limit, the size of requests doubled without a bound, because small grants never satisfied it. It now falls to what was granted.
- The first version tracked credit by transaction handle. With the intent log a handle completes before the usage table has the change, so transactions are counted at their publication.
- The race test once reported an early refusal. It sampled the fenced clients' credit every 5 ms, and the refusal had followed a fence sooner. It now also samples at each refusal.

## Do the tests detect errors?

| Change | Failing tests, of 15 |
|---|---|
| Grants ignore other clients' credit | 11 |
| A refusal without a revocation | 10 |
| A revocation without a commit | 9 |
| A new limit without a commit | 3 |
| A fence frees the credit | 3 |
| No deletion of closed orphans before a refusal | 0, so a test with a queued close was added |

## Open

- Stores through a mapping of a sparse file can exceed a limit by any amount. A refusal at the page fault would need a request that FUSE does not send.
- Each refusal takes two round trips, and the threads of one client are refused one at a time.
- An id has no grants while one of its holders is silent and a revocation is running, even for requests that would fit.
