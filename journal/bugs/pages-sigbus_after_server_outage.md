# Readers of a mapping got `SIGBUS` after a server outage

Script: `pages/sigbus_after_server_outage`, by a tester (a model).

**Cause.** An outage makes the kernel's size unknown. If a write was then waiting for a page, the READ that had locked it waited for a restoration, and that for the write. The mount ended the cycle by
failing the READ, but the kernel's one retry met the same cycle, and its error reached the caller.

**Fix.** While a direct write drops pages it has no effect yet, so a restoration may overtake it. The write then stops holding back fills, waits for the restoring threads, and starts again.

A write through the page cache in legacy mode, and `fallocate`, make the kernel refuse every restoration. For them the READ still fails.

**Test.** The script, and `read_closes_a_cycle_with_the_pass_of_a_write_only_after_an_outage`.

**Cost.** That write invalidates its pages twice.
