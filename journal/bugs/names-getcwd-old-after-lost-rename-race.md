# `getcwd` was old after a rename that had won a race

A tester (a model) showed it with `names/getcwd-old-after-lost-rename-race`, which is also its test: 9 of 1,227 calls.

**Cause.** A loser's retried rename waited for its move lock under the kernel's locks, which blocked the dentry's move. Its mount avoided the deadlock by answering the winner's announcement early.

**Fix.** Such a rename first looks its source up, and fails at once if that is gone. The early answer remains for [two retries that can both succeed](../directory-moves.md#move-locks-without-a-cluster-wide-lock).
