# Three reported behaviours that were left as they are

A model examined each by reading.

- **`ENOLCK` from a partial unlock at the range limit.** POSIX specifies `ENOLCK` for a lock or unlock request that would exceed the limit on locked regions. An unlock that splits no range always succeeds.
- **K39, `ENOSPC` while a merge is still freeing space.** The manual promises that a change waits at most three leases for merging and then fails. Waiting longer would break that, and admitting it could fill the stores.
- **Half of the disks suffice without a rollback.** With two or four servers, every majority includes one of them, so no commit is lost. Requiring more contradicted the promise that an empty server copies the state:
  see [the bug](faults-two-servers-cannot-replace-disk.md).
