# Over 512 size restorations deadlocked the mount

Scripts: `stress/blocking-pool-deadlock`, `pages/faults_after_outage_hang_mount` and `pages/readahead_of_many_files_hangs_mount`, by testers (models).

**Cause.** A restoration's first thread waits for the page of a READ, which is answered only after a second thread has seen the size. Both came from Tokio's blocking pool, so 512 first
threads kept every second one queued. Notifications that wait for a page used the same pool.

**Fix.** A call that can wait for the mount's own replies is never queued: beyond 128 of them, each gets a new thread (`linux/blocking.rs`). To bound the threads, at most 64 restorations
are setting a size at once. One that only waits for READs no longer counts, so a slow store delays no other file.

**Test.** The scripts, and `more_calls_than_pool_threads_can_wait_for_each_other`.

**Cost.** None was measured.
