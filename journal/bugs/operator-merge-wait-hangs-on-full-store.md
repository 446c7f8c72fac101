# `merge wait` did not return while a store could not write

Script: `operator/merge-wait-hangs-on-full-store`. Found by a tester (a model).

**Cause.** It waited for the ledger version up to which each store has both dropped dead blocks and fetched missing ones. A store on a full disk does only the first.

**Fix.** A store also reports the version up to which it has dropped blocks. That counts for a store with a write error.

**Cost.** One more field in the status. For a store that can write, the command still waits for its missing blocks too.
