# A full file system dropped a fenced node's replay

It was a known issue without a test. A tester (a model) wrote `fences/full-file-system-drops-replay`.

**Cause.** A fence freed the client's credit at once, and another node took that space.

**First attempt.** The credit was replicated with the [holdings](../fenced-holdings.md), and counted as used for 180 s. The script passed. It was withdrawn after reading two fault tests that require the opposite:
`cut_off_holder_of_the_last_credit_causes_no_enospc` and `credit_of_a_client_that_reaches_no_store_blocks_no_write_indefinitely`. One dead client can hold all credit of a small file system, and every other
node would get a false `ENOSPC` for 3 min. A new leader also does not know the credit of a silent client.

**Fix.** A replay's request that does not fit is granted from the delete reserve, down to half of it. That takes no space from anyone, and works after any failover or absence.
A grant has only the required bytes, so that little is left for the calls after the replay.

**Tests.** The script, and `replay_takes_at_most_half_of_the_delete_reserve`. The script's filler now writes in a directory of its own. In the root, the replay repeated every change but refused the uid for a changed answer, the root's time.

**What remains.** Half of the reserve is 1.5% of the capacity, and a byte of credit costs two or three. Larger replays on a full file system still drop their rest.
