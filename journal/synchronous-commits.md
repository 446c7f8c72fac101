# Which calls commit before they return

A call succeeds up to 2 s before its commit. A fence in between undoes it while programs keep running, and they then act on a result that no longer exists:
they [remove the input of a lost copy](bugs/clients-other-session-removes-input.md), or [report a lost SQLite transaction](bugs/clients-sqlite-loses-transaction-in-fence.md).
And where the kernel forwards no `syncfs` or `umount2`, [those calls cannot close the gap](bugs/clients-system-calls-commit-nothing.md).

| Option | Outcome |
|---|---|
| On every mount, commit each change before its reply, but a descriptor's writes at its `close`, as NFS does | Built in the commit "Commit each change of a mount before its reply", and withdrawn in the next. `cp` then failed in a partition, and no completed call was lost. But a file of `churn` takes three commits, and one commit for each file had reached only 19,700 of the required 40,000 files a second |
| Commit at `close` only | Not enough: SQLite's commit is an `unlink`, and `ln a b && rm a` has no `close` |
| **Commit each change on mounts that are not `fuseblk`** | Kept. They get neither SYNCFS nor DESTROY, so nothing else is safe |
| **Commit each change while a bind mount exists** | Kept. Unmounting one of several mounts sends no DESTROY |
| **Commit the removals and renames of a process that uses `fcntl` locks** | Kept, for SQLite |

## Details

- A request records the transactions of its own changes, and fails only if one of those is lost. Comparing fence counts would fail a call that had waited through the fence and then taken effect.
- The commit is not inside the library's operation. A fatal signal would drop it there, and the error reply would leave the kernel with an old size or name. Instead the signal ends
  the wait, and the request succeeds.
- A CREATE whose commit is lost succeeds, since the kernel would not release its handle otherwise. Every later call on that descriptor fails.

## Cost

One thread created, wrote, renamed and removed files of 1 KiB, in three alternating runs of 3 s. It used the first of those commits, in a test build, on a 32-core host with a load average of 215.

| Commits | Files a second |
|---|---|
| Periodic | 295, 57, 151 |
| At `close`, and at each change of a name | 25, 15, 31 |
| At each change | 20, 19, 25 |
