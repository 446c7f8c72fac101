# Open: a confirmed rollback can override servers that commit beyond a partition

Expected failure: `core/rollback-overrides-partitioned-majority`. The restart model found the race of two administrators; the script needs only one.

**Cause.** A rollback needs over half of the stores, and a commit only two witnesses. From five stores on, these need not meet. With three or four they do, and a store that has heard of one refuses the other.
The administrator has then declared running servers lost. Those exit with their logs intact.

| Option | Verdict |
|---|---|
| A leader acknowledges only while half of all stores have heard from it within 40 s | Stops the commits that survive a large outage today, and makes durability depend on time |
| A rollback also needs two witnesses of its own log | That log is old, and may name other witnesses |
| Each store keeps the witness sets with its position. A rollback must be accepted by two witnesses of each set in the latest record | Complete, since a change of the witnesses is recorded by the old ones. It changes four messages and `log-position`. **Not yet tried** |
