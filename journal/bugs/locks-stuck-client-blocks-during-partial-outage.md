# A client that was cut off from the stores had no deadline

Testers showed two forms, each with a waiter that was still blocked after 75 s:

- `locks/stuck-client-blocks-during-partial-outage`: while any placement group was unwritable, the leader restarted every deadline.
- `locks/flock-holder-without-stores`: a wait for a file lock started no deadline, and the holder kept renewing its lease while its `fsync` was blocked.

**Cause.** The leader did not know why a client was stalled.

**Fix.** A client whose commit or read is stalled reports the stores to which its connections fail. It is *cut off* if those of them that the leader reaches
are a majority of some group. An outage then does not extend its deadline, and a wait for its file locks has one. The report is part of `Open` too, since a client
past its deadline can send nothing else on a new stream.

A fault of the stores must fence nobody, although the client and the leader notice it at different times. So a store counts only if the leader has connected to it within
0.75 leases, and has been able to for a lease. A wrong judgement then ends before the client's lease does.

**Not changed.** During an outage, a client that is stuck for another reason still has no deadline. It cannot be told from one that waits for the outage indirectly, through
a kernel lock or a merge, and a wrong fence would lose its writes.

**Cost.** A cut-off holder of an awaited file lock now loses its uncommitted writes, like the holder of any other lock. A stalled client with a failed connection sends each store
ten empty reads a lease.

**Tests.** The scripts, `stalled_holder_of_an_awaited_advisory_lock_is_fenced_only_for_its_own_partition`, and
`client_that_reaches_no_store_is_fenced_during_a_partial_store_outage`.
