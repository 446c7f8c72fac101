# After a fence, an orphan in a lock holder's session overwrote the next holder's data

Script and test: `clients/lost-lock-session-orphan-overwrites`. A model found it while attempting [the general case](clients-lost-lock-orphan-overwrites.md), which stays open.

**Cause.** `search_ancestors` followed only parents, and an orphan's parent is `init` or a subreaper.

**Fix.** It also examines the leader of each session on its way, and that leader's ancestors. A process enters a session only by `fork`, so the leader is an ancestor of every other member.
That covers a holder which leads its session, as a service's main process does.

**Cost** (not measured). Such orphans get the errors of other descendants, also if a parent that has since exited had got the lock again.
