# On a slow uplink, a large commit record was sent again forever

A tester (a model) found it, with a script that needs the kernel's `tbf` queue. That script failed 2 of 2 runs before the fix, and passed 2 of 2 after it.

**How it showed.** At 1 Mbit/s, `fsync` after the removal of a file of 70,000 chunks did not return in 90 s. The mount sent 10.9 MB for a record of 1.4 MB.

**Cause.** Renewals wait behind the record. After half a lease without an answer, the client replaced its stream, and sent the record from its first byte.

**Fix.** While a message arrives in parts, its receiver sends `ReceiveProgress` every eighth of a lease, and the client keeps the stream. The leader also counts that as a renewal, on its own side only.

**Rejected.** Measuring progress at the sender: a socket buffer can take a whole record.

**Limits.** The client's own lease still expires during the transfer, so it serves no cached data meanwhile. The deadline of a revocation still applies. A relay renews no lease, so a transfer through one may last 18 leases.

**Test.** `commit_record_that_takes_over_a_lease_to_send_is_sent_once`, with and without a relay. **Cost.** One more message type.
