# A server on a copy that lacked only a merge served an unreadable file system

A tester (a model) found it with `consensus/old-disk-lacks-only-merge`. Stores dropped freed blocks every lease/50, but recorded the log position only every lease/20, or for a commit.

**Fix.** Before a store drops a block, it records the leader's position. It discards the ledger answer if the generation has changed since the request.
Waiting on the leader for a majority of the witnesses was rejected: repair would stop while two of them are down.

**Test.** The script. **Cost.** One request and one sync for each ledger answer that frees a stored block. If that write fails, the store still drops the blocks, so that a full disk can recover.
