# The checkers accepted false `ENOENT`, `ESTALE`, `ENODATA` and `ENOSPC`

A reviewer, a model, found this by reading. There is no scenario.

## History checker

It accepted the first three from any request that overlapped a fence. The workload also hid the first `ENOENT` of every change, with or without a fence: it created the directories and tried again.
And its bound on the reserves, 24 MiB, was about the whole capacity of a simulated store, so nearly every refusal there was justified.

- The first attempt is now a request of its own, with the response `NotFound`.
- `ENOENT` needs a directory in which no durable change is known, or a temporary name and a fence during the request. It must have no effect.
- `ENODATA` is the workload's own code. It needs a fence during a request that removes a temporary name, or that reads a file whose write its client may have lost.
- `ESTALE` is never accepted.

A first version rejected every truncated read. That is wrong: a descriptor that has written nothing stays usable when its client loses the file's last writes.

It also took an attempt without effect for a committed change, since its repetition writes the same value. Changes that a fence between the two had discarded then counted as durable.
One run of `promises_hold_under_network_faults` reported such a loss, of one thread's last 0.6 s before a partition's fence. Its history was not kept, so **it is not shown that this was the cause**.
An `fsync` that succeeded after the loss would look the same.

## Simulation

Half of the seeds accepted any `ENOSPC`, and then checked no stall. But none of 100 seeds had one in its history.

- Every 300th of a lease, the simulation measures the stores and the replicated state. `ENOSPC` needs a shortage during the call, or in the lease before it. Credit does not count as used.
- A third of the seeds with three small stores first fill them to within 512 KiB.
- Without faults, every request must take under two leases. Only a change during a shortage gets three more.
- After a fence, the lock and size workloads accept only `EIO`.

Filling four or five stores with one file failed in some seeds: its segment fills three of them, and `ENOSPC` comes with space free on the others. That is the early `ENOSPC` of small stores
in the operations guide. It is not fixed, and the check counts the fullest store.

## Evidence

Unit tests give each rule a history that it accepts and one that it rejects. These planted bugs failed the simulation:

| Planted bug | Reported |
|---|---|
| One append in 40 gets `ENOENT` | `UnexpectedError` |
| Admission counts two fifths of the capacity as used | `ENOSPC although space is free` |

**Cost.** The history has one more request for each new group.
