# After a fence, another node removes the input of a lost copy

Script and test: `clients/other-node-removes-input`, which passes since a fenced mount replays the copy. `clients/other-node-removes-input-after-eviction` is an expected failure. It is what remains of [clients/other-session-removes-input](clients-other-session-removes-input.md).

**Open: a fix contradicts two promises.** Take two runs. In both, mount 0 has read `a`, is cut off and is fenced, and mount 1 then removes `a`. In the first, `cp a b` ran during the partition, from cached locks.
No message has left mount 0 since the runs diverged, so no other node can tell them apart. The removal must therefore fail in both, or `cp` must not succeed.

| Option | Outcome |
|---|---|
| `close` waits for a commit | [Built and withdrawn](../synchronous-commits.md). It breaks the promise that `close` does not commit |
| It does so only in a session that has read a file of the mount (`flush_file`) | Built and withdrawn. This script and `clients/process-stores-over-own-input` passed. But `cp -r` of 1,000 files of 1 KiB fell from 738 to 897 files a second to 75 to 86, in three runs each of a test build at a load average of 200. Every pipeline job reads a file, and one commit for each file had reached only half of the required 40,000 a second. An output that is still open, or is a link, stays exposed |
| Other nodes refuse to remove what a fenced client had locked | Not built. Each dead node would fail calls on healthy ones that lost nothing, which the history checker rejects |
| The fenced mount announces its inputs when it rejoins | Not built. It would pass the script, whose removal follows the rejoin, but the removal's own lock request is usually what causes the fence |

To every other node, this fence is a crash of mount 0, after which a local file system can lack both files too.
A removal that first checks the output is safe: that check either commits the output or finds it absent.
