# TTLs for directories, model-checked before they are built

## Problem

Every reply has a TTL of 0, so a file of `private` takes over 50 FUSE requests, of which 6 do its work. The [earlier cache](kernel-metadata-cache.md) gave old answers, because the kernel applies a
reply only when the calling thread next runs. A new set of rules had passed races on a one-node prototype, but a race test finds only the orders that its author thought of.

## The model

`crates/logmerge-model/tests/protocols/name_cache/`: a parent with a mode and a time, and one child directory under one of two names. Two threads walk, rename and change the parent without end. Another node
renames, changes and reads, and the lease can expire. The kernel has one dentry that moves with its TTL, an attribute version, `i_rwsem`, and replies that are applied arbitrarily late. No step has a duration,
except that an attribute TTL which is stored before three quarters of the lease ends before the lease does.

With all 14 rules no answer is old in 196,158 states of names and 629,796 of attributes. With three threads those are 4.5 and 9.7 million states, and both together, with two threads, 30.2 million. Without any one rule the checker finds an old answer, within 132,000 states.

## What the model changed

The design's rules were not enough. Each of these is an order of events that the prototype's races did not contain.

| The design said | Counterexample | The rule now |
|---|---|---|
| No entry TTL while a reply with an *older* name is unconfirmed, and none for a lease after a remote move | A revalidation holds no lock, and its reply sets the TTL of the dentry wherever that is by then. A thread starts to revalidate `a`. The directory goes to `b`, dentry included, and another node renames it back. The reply for `a` is true, and gives the dentry at `b` a TTL. The lease only makes this rare, since the thread can be preempted before it sends its request | After a remote move or a fence, no entry TTL until the mount's own lookup has put the dentry at the current name. That lookup waits for the replies with older names. No timer is left |
| The same | A thread starts to revalidate `b`. The directory returns to `a`, and a local rename to `b` is answered but not yet applied. Another node sees `b`. The late revalidation is true, and gives the dentry at `a` a TTL. The unconfirmed reply has the *newer* name | No entry TTL while a reply to a local rename of that directory is unconfirmed |
| After a remote `chmod`, grant no attribute TTL until the permission refresh is complete | A walk gets the new mode with TTL 0. An unrelated release invalidates the parent, the kernel discards the reply, and the permission check reads the old mode. Today the next LOOKUP checks the credentials again; with a cached dentry there is none | A GETATTR waits until the mount's own `statx` has stored the new mode |

## Failures on the way

- With names, modes and times changing in one run, the first counterexample came after 9.4 million states and over a minute. The tests therefore check names and attributes apart.
  An ignored test checks them together.
- The first correction, the mount's own lookup, was itself incomplete: the second row is what the checker found next.

## Not modelled

ACLs, submounts, several children, the revalidation of kernels before 6.14, which sends the dentry's current name, and a mount whose processes are all frozen past the lease. The model checks safety only:
a GETATTR that waits for an expiry while its own thread holds `i_rwsem` ends here because the TTL may end at any step.
