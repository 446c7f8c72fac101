# A replay removed the only copy of a file, because it had created that copy

Script: `fences/replay-removes-only-copy-after-changed-answer`. Found by a tester (a model).

**How it shows.** `cp a staged; rm a`, and then the flag protocol on `staged`. After the changed answer the replay still removed `staged`, and the other node had removed its own copy.

**Cause.** Removing an item that the replay had created never counted as destructive.

**Fix.** That exemption ends for all items at each destructive change and each further fence, and for an item when its lock is restricted, since another client may then rely on it.

**Test.** The script, and the simulation's `replays` suite.

**Cost.** None in a replay without a changed answer.
