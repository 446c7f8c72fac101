# After a fence, another node removes the input of a lost copy

Scripts: `known/k13-other-node-removes-input` and `known/k13-process-overwrites-own-input`, both expected failures. They are what remains of
[known/k13-other-session-removes-input](known-k13-other-session-removes-input.md).

**Open.** No other node knows that a fenced client had uncommitted changes. Only a `close` that commits closes the gap. That [was built and withdrawn](../synchronous-commits.md), for its cost.

The guard also allows overwrites by the process that lost the change, since the promised errors after a fence do not include those, and stores through mappings, whose writebacks have no caller.
