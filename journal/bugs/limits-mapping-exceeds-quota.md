# A mapping or a recount let a user exceed any quota by any amount

Both were documented as exceptions, and a reviewer (a model) listed them as a weakened promise.

**A mapping.** No quota refused a writeback, since the store had already succeeded. Writebacks may now spend 64 MiB of each id without credit. Then they ask like any write, and a refusal takes the path of a writeback on a full file system.
A grant of bytes renews that overdraft, because the leader makes one only while the usage and all credit are below the limit.

Rejected, from reading the code: failing the fault of a hole, which is what ext4 does. A store into a cached page sends no request, so a program that reads a sparse file before it maps it would still have no bound. A READ also does not tell a load from a store.

**A recount.** The leader took unknown usage for zero, so each commit returned all credit. It now uses the table's entry, which has every delta since the reset. From version 6 a reset keeps the entries of the ids with a limit: the correction removes any constant error, so the table need not start empty.

Rejected: holding all requests for credit until the recount ends, which stalls every limited user for a walk of all inodes.

**Tests.** `limits/mapping-exceeds-quota`, `writebacks_exceed_a_limit_by_at_most_the_overdraft`, and `estimate_of_a_limited_owner_follows_its_usage_through_a_recount`. No test runs a client against a limit during a recount.

**Cost.** Stores beyond the overdraft are lost, with an error from `msync`, `fsync` or `close`, and their uid is refused until that is reported. A writeback can now wait for the leader, and near a limit for a silent holder of credit.
