# After a fence, another node removes the input of a lost copy

Script and test: `known/k13-other-node-removes-input`, an expected failure. It is what remains of [known/k13-other-session-removes-input](known-k13-other-session-removes-input.md).

**Open: a fix contradicts two promises.** Take two runs. In both, mount 0 has read `a`, is cut off and is fenced, and mount 1 then removes `a`. In the first, `cp a b` ran during the partition, from cached locks.
No message has left mount 0 since the runs diverged, so no other node can tell them apart. The removal must therefore fail in both, or `cp` must not succeed.

| Option | Outcome |
|---|---|
| `close` waits for a commit | [Built and withdrawn](../synchronous-commits.md). It breaks the promise that `close` does not commit. So does a commit only for processes that have read a file |
| Other nodes refuse to remove what a fenced client had locked | Not built. Each dead node would fail calls on healthy ones that lost nothing, which the history checker rejects |
| The fenced mount announces its inputs when it rejoins | Not built. It would pass the script, whose removal follows the rejoin, but the removal's own lock request is usually what causes the fence |

A removal that first checks the output is safe: that check either commits the output or finds it absent.
