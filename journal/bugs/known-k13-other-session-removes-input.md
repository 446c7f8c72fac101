# After a fence, another login session removes the input of a lost copy

Script: `known/k13-other-session-removes-input`. Found while fixing the original bug.

This is what remains of [known/k13-copy-then-remove-loses-both](known-k13-copy-then-remove-loses-both.md), which has the cause and the attempts.

**Open.** The mount refuses removals only in the login session that lost a change. Refusing them on the whole mount is left to try; it would fail unrelated jobs, and not cover other nodes.

**Test.** The script, as an expected failure.
