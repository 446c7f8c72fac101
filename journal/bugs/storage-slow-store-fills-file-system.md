# One slow store fills with dead blocks, so an empty file system gives `ENOSPC`

A tester (a model) found it with `storage/slow-store-fills-file-system`. With stores of 64 MiB and 100 ms for each `fdatasync` of one, writes failed for 13 to 23 s. The script does not always show it on a loaded machine.

**Cause** (inferred). That replica's writes arrive after their blocks were freed, and only a full pass drops those. `run_full_pass` waits 200 times its duration, which includes the slow sync, up to 60 leases.
A shortage of space starts no pass, and `Leader::compute_stored_bytes` charges the fullest store to the cluster.

**Fix.** A store also starts a full pass when a sixteenth of its free space has been filled since the last one. That needs no message from the leader. **Cost.** About 50 more passes while a store fills from empty, and more where short-lived data is that large.
