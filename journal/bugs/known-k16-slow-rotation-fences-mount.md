# A mount that gets its new credentials late is fenced

Open. Part of K16. In `known/k16-slow-rotation-fences-mount`, one mount gets its file three leases after the others, and loses an uncommitted write.

**Cause.** The servers refuse the old credentials at once, since they may have leaked. To them that mount is dead, and is fenced after 1.1 leases if a client waits for it or the leader changes.

No fix was made. Accepting the old credentials for a while, or keeping their holder's locks, each breaks another promise. A rotation in two steps, which first distributes the new files, would need a new command.
