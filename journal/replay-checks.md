# Checking replays from outside

## Problem

The history checker knew two fates of an unsynced change: it takes effect, or a fence loses it. With [replays](replay.md), another client can first see the state without
the change and later with it. The checker also had exemptions for the guards by session and input, which refusals have replaced. And it judges each object alone, so it
cannot see a replay that is right for each name and wrong for two together, as in `touch my_flag; test -e other_flag || rm my_copy`.

## Decision

Two checks, neither of which uses the client's replay report, status or metrics.

**The history checker** models a change as uncommitted, suspended, replayed or dropped. Three facts come from the requests alone:

- A replay has ended when a request that was sent after the fence has returned. No change may reappear later, unless there is another fence.
- The workload records each resume. If a uid's change succeeds after a fence and before a resume, that fence has dropped nothing of that uid. This one rule checks both that a clean
  replay loses nothing and that a loss is followed by a refusal. The workload ignores half of its `EIO` results, so that a refusal has to last.
- A replayed change must find the value that it first replaced, unless it is an append.

It is stricter than before in one more way: another thread's failed `fsync` no longer excuses a loss. It is weaker where the promise is: a change may be hidden between its call and its `fsync`.

**The fence suite** of the simulator orders the calls of two clients around one fence, so that a search can be complete: it tries every committed part and every replayed prefix
against the reference model. The protocols therefore need no assertions of their own, and random operations get the same check.

| Option | Result |
|---|---|
| The history checker alone, with more fences | 150 general seeds had 102 fences but only 105 replayed operations: threads that share names commit all the time. It missed three of five planted bugs |
| An invariant for each protocol | Not built. It checks only the interleavings that its author has thought of |
| A model that addresses inodes | Not built. The model addresses paths, so the replayed prefix is not checked if an answer has changed and the other client has renamed something, unless an exact order exists. None of 1,770 passing episodes needed that exception |

## Planted bugs

Each was switched on alone in a scratch copy of the client. The figure is the number of seeds, from 0, up to the first failure. A fence seed has ten episodes.

| Bug | Fence suite | General suite |
|---|---|---|
| Reads of items are not compared | 1 | 60 |
| The replay continues after a conflict, which is no prefix | 1 | Not in 150 |
| Answers are not compared (no clean test) | 13 | Not in 150 |
| An applied transaction is replayed | 6, as a refusal without a cause | Not in 150 |
| A dropped change refuses no uid | 1 | 22 |
| A replay after an eviction | 1 | Not run |
| A replay for a uid that has lost a file lock | 15 | Not run |
| An unlock does not commit | 2 | Not run |
| Data is destroyed after a changed answer | Not in 50; then 1 | Not run |
| A second fence does not rewind the replay | Not in 50; then 16 | Not run |
| A second fence rewinds to the first record | Not in 50, in either version | Not run |

The first version missed the last three. Its second fault came a log-uniform number of task polls after the registration, which is probably too early, and the second
remote phase often needed none of the replay's locks. The fault now waits for up to twelve message delays, and that phase reads the whole tree. Any protocol can now start with a change
and end with a removal, and the two clients mostly take opposite sides. The other figures are those of the first version. The last bug is still missed: it needs a fence just after a commit of the replay, and its
repeated reads then differ, so its usual effect is a refusal, which a remote change may explain.

## Runs and findings

The unchanged client ran 180 fence seeds, 414 general seeds and four runs of `logmerge faults run` with 86 faults and 30 replays, on successive builds. None showed an unsound replay.

| Finding | Outcome |
|---|---|
| A new leader did not know of the pause of sweeps, and deleted a fenced client's open `O_TMPFILE` | Sweeps now pause after a failover |
| A sweep that is already running at a fence can delete such a file, whose `linkat` then fails with `ESTALE` | Seen once, in fence seed 75 of 1dcf9e17. It probably waited for the fence in a step that the sweep does not time |
| `FileSystem::sweep_orphans` returned success with orphans left, after a long wait for a lock | It repeats the sweep |

**Wrong guess.** The oracle first forbade every destructive operation in an unclean replay, and seed 53 failed: an `unlink` was replayed before the first answer that had changed. Its premises
all held, so the rule now starts at that answer.

**Not covered.** The fence suite uses the library, so answers from a kernel's caches and writebacks of mappings are outside it. The model has no directory times. A rollback has a named test only.
