# Checking the promises on real processes

## A model that loses exactly what P6 allows

A completed write may vanish, so plain linearizability rejects correct runs. Options:

| Option | Problem |
|---|---|
| `fsync` after every write | Never tests P6, which is the path that pipelines use |
| Treat every uncommitted write as "may or may not have happened" | Rejects a client that reads its own write and then loses it, and accepts losses on healthy clients |
| Log transaction numbers from inside the client | Not a check from outside, and impossible through a mount |
| Decide from the history which writes may be lost, and give the register a private value | Chosen |

A losable write either takes effect, or is visible only to its own process until the fence. `porcupine-rs` has only deterministic models,
so the state is the set of possible registers. Its timeout needs a real clock, so the model counts steps instead. It also makes
`criterion` a build dependency. The servers' `fence` events matter: in one run, 741 of 7,480 changes were losable without them and 160
with them. Checking that run's 25,581 operations takes 0.2 s, also with 200 ms of assumed clock skew.

The model is per object. Across objects it checks only that a client's surviving changes are a prefix between two fences.

## Injection

A proxy would need different addresses in each node's configuration, and would acknowledge TCP segments that a partition drops. A
namespace per node needs a bridge. The harness uses one namespace, gives each process its own group id, and marks connections with it.
nftables cannot assign a group id to a mark directly, so there is an identity map.

Loop devices and device mapper tables are global to the machine and outlive a killed harness. So unsynced writes are held in the node's
own memory, behind the `Disk` trait, and each SIGKILL is a power loss with a torn write. The first version kept them per handle, which is
wrong for a store: it opens its file three times. This does not test the kernel's `fdatasync` or directory syncs; only real power loss does.

## Planted bugs

The first harness passed almost everything, so bugs were planted (not committed). One run of 50 faults each:

| Planted bug | First harness | Why it was missed | After the change |
|---|---|---|---|
| Raft log skips `fdatasync` | 144 violations | | |
| Some log segments are freed at the cut | 41 | | |
| Store skips `fdatasync` | Missed | Planted on the zone header's sync by mistake | 96, on the records' sync |
| Cache used past the lease | Missed | Every thread of a client that is cut off waits for a lock within milliseconds. Added threads that only poll | 1 |
| A lost change is not reported by `fsync` | Missed | Sharing forced a commit every few milliseconds, so a fence lost little. Added private phases, and more pauses and partitions of mounts | 54 |
| Two of three servers form a generation | Missed | Needs three faults in one order. Added `outdated-majority` | 202 |
| Kernel caches are not invalidated | Missed | The TTL is 7.5 ms at a 1.5 s lease, and a remote change took longer on the busy host. Still missed with polling | 1, in 15 s of load with `--set lease=10s` |

The reasons are inferred from the changes that helped. The two cache bugs were found once per run, so a short run can miss them.

## Findings

Both are the same mistake: a fence was treated like a crash, but programs survive it.

1. Found while designing the model. Create `tmp` (committed), write it (lost), close, rename: the rename succeeded after the rejoin, and
   published an empty file without any error. Now the rename of an inode that lost a change fails once.
2. Found by seed 63 with evictions. A thread renamed a directory away (lost) and unlinked a file in it. The kernel had walked the path
   before the fence, and the unlink ran after it, so the directory was back under its old name without its file. One could blame the
   workload, since no promise covers two system calls. But "write the output, delete the input" has the same shape and loses data. Now the
   next rename or removal of a thread that lost a change fails once. A different process (`cp a b && rm a`) is still not stopped; it
   needs an `fsync` in between.

The checker accepts `EIO` only with a fence that explains it, so it first reported these new errors (seeds 20 and 33). It now accepts them
from a name change if the fence came after that thread's last successful one, or after the process first changed the renamed directory.

## Fuzzing

Uniformly random bytes rarely decode. Padding a mutated input with zeros and keeping what decodes needs no samples and follows new
message types. File mutations mostly get a valid checksum. That found a store that trusted the lengths in a zone summary (154 MB used on
an 8 MiB store); reading the code beside it found an unchecked zone size and generation. At 20 times the cases it found a panic on
Raft index 2^64 - 1, and a record that was valid by accident: the CRC of no bytes is zero, so a header torn after its id passed as an empty
block when the id equalled the zone's generation. Empty blocks are now invalid. Commands and snapshots are only decoded, not
applied, and the fuzzers have no coverage feedback.

## Repeat at 4bbb544

`logmerge faults run DIR --seed N --fault-count 65 --rate 100` passed for seeds 500 to 507, which is 520 faults. The odd seeds added
`--servers 5 --set direct_session_limit=0`, so that every session was relayed.
