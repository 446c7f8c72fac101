# A replay let another node's appends into a finished `writev`

Script: `history/replay-tears-writev`. Found by a tester (a model).

**How it shows.** One record of 200, each a `writev` of 700 buffers, had other nodes' lines in its middle.

**Cause.** The kernel sends one write for each 256 buffers. Only the mount kept the lock between them, and the replay answered revocations between any two records.

**Fix.** The replay keeps the file's lock from a write that may be continued up to the next one that cannot, for 1.25 to 2.5 s at most. The script is a race; `appends_of_another_client_stay_outside_a_split_write` is not. A commit between two parts just before the fence still splits the call, which is a known issue.

**Test.** The script.

**Cost.** Other nodes can wait that long for a file that is being replayed.
