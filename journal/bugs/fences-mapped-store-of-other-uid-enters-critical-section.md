# Another uid's mapped store outlived a lost file lock

A tester (a model) found it with `fences/mapped-store-of-other-uid-enters-critical-section`, as a gap in [the replay's rules](../replay-rules.md). One uid holds a `flock`, and its helper with another uid has stored
into a mapping. After a fence, that page was written back inside the next holder's critical section, and the helper's `fsync` succeeded.

**Cause.** After a lost lock the replay drops the logged changes of every uid, but `may_depend_on_locks` discarded unwritten pages only for the holder's uid, or for root's lock.

**Fix.** Once the replay has locked the mapped files, it keeps other uids' pages only if no other node has had those files, or if a test shows that no lost lock is held now. A later holder then has to wait for the writeback.

| Option | Result |
|---|---|
| Discard every uid's pages if another node has read a mapped file | Not built. `clients/replay-keeps-other-users-pages` requires that a bystander's stores survive such a read |
| Tell a read under the lock from one before it | Impossible on the fenced node: the reader keeps the file cached, and can read it again without a message |
| **Discard them only while the lock is held** | In use |

**What remains.** A holder that has come and gone during the fence has missed the store, which is kept. It is then ordered after that holder, and is discarded if that one has changed anything that the node had read.
The helper's uid is not refused unless it loses something, so its later changes run without the lock, as after the death of a local holder.

**Test.** The script, and `store_stays_outside_the_critical_section_of_the_next_holder_of_another_uids_lock`.

**Cost.** A bystander loses its unsynced stores, and is refused, if another node has read its file and still holds the lost lock. Such a replay makes one more round trip.
