# Every change failed for a process that had closed its lock descriptor

Found by a tester (a model) with `clients/closed-lock-descriptor-blocks-process`, which is also the test.

A regression from [the guard for lost locks](clients-sqlite-corrupt-after-lost-lock.md): only a `close` after the fence ended it. Any `close` now does.

That left a process unguarded if it closed a duplicate of its `flock` descriptor before the fence, until [a later fix](clients-lost-flock-command-overwrites.md).
