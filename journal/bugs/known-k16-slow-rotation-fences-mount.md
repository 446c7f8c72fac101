# A mount that gets its new credentials late is fenced if another one waits for it

Open. Part of K16. In `known/k16-slow-rotation-fences-mount`, one mount gets its file three leases after the others, and loses an uncommitted write that another mount reads.
The case without a waiter [is fixed](known-k16-slow-rotation-fences-unawaited-mount.md).

**Cause.** `Transport::replace_credentials` ends every connection and refuses the old credentials, since they may have leaked. To the servers and stores, that mount is cut off.

**No fix keeps the other promises.** The reader must return within 1.1 leases, and must see the write unless its client is fenced. Without a fence, the write therefore has to leave the mount before its file arrives.
Until then the mount has only what the holder of a leaked `client.pem` has, an open connection included. So any path for that write, or for sending it the new credentials, is open to that holder too. But a running node must end its connections and
refuse the old credentials within a tenth of a lease.

A commit of every client just before the switch would pass the script, but lose the next write in the same way. A rotation that first distributes the new files would need a new command.
