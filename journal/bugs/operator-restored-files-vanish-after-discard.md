# Files that were restored after a discard vanished

Script: `operator/restored-files-vanish-after-discard`. Found by a tester (a model).

**How it showed.** After `discard-lost-metadata` and a remount, 200 files were restored and synced. A later mount had 93.

**Cause.** A discard changes items without a lock. The lock shards still passed on the discarded directory entries from their item cache, so `open(O_CREAT)` found the names and wrote no entry.
Clients that stay mounted have the same entries, and pass them on in releases.

**Fix.** The command ends with a fence of all clients, during which none may register. A shard clears its item cache when none of its earlier clients is still registered.

**Rejected.** Replacing the shards, as the script's note proposed: a client that has yet to be remounted fills the new cache again. Evicting clients one by one fails in the same way.

**Test.** The script.

**Cost.** `--confirm` takes 1.1 leases longer if a client is mounted. A client that writes during that fence loses its uncommitted changes and file locks, and gets the usual errors. No remount is needed any more.
