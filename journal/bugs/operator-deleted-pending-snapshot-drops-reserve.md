# Deleting the first of two pending snapshots of one cut dropped their reserve

A tester (a model) found it with `operator/deleted-pending-snapshot-drops-reserve`. Removals then filled every store.

**Cause.** Only the first snapshot of a cut stores the size of its tree.

**Fix.** `compute_pending_tree_bytes` takes the main tree and the cuts up to that one if the size is gone. No command changed, so it applies before the finalization too.

**Tests.** The script, and `pending_cut_is_reserved_once_until_its_last_snapshot_is_deleted`.

**Cost.** In that case alone, the reserve counts the spliced part of a running round twice.
