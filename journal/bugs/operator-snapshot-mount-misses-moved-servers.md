# A snapshot mount missed the moves of servers

A tester (a model) found it with `operator/snapshot-mount-misses-moved-servers`. After all three had moved, it listed a deleted snapshot and hung on a new one.

**Cause.** A follower's address arrived only in the answer to a node report, and this mount sends none.

**Fix.** Every 5 s the mount fetches the placement and the servers' addresses. It treats those as a report's answer.

**Test.** The script.

**Cost.** Two more requests from each snapshot mount in 5 s.
