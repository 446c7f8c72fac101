# Every later snapshot named the client of a crashed host

An [audit](../audit-final.md) by a model found it: 267 of 313 snapshots warned, which hides real gaps. The manual then told operators to evict such clients.

**Cause.** Nothing told the leader that a fenced process would never return.

**Fix.** A mount reports its host's boot id. An earlier process with the same name and another boot id is evicted: at once if it is fenced, and otherwise at its fence.
The name alone is no evidence, since a lazily unmounted mount of that path may still be running. Two hosts can have one name, so the rule runs only at a mount's first report, a renewal cancels it,
and its effect is an eviction, which refuses the uids of a process that returns after all.

**Test.** `fences/rebooted-host-stays-missing-in-snapshots`. **Cost.** One Raft entry for each start of a mount.

**What remains.** These still need `clients evict`: a library client, a mount that was killed with its watchdog on a host that keeps running, and a client whose leader failed between the new mount and the fence.
