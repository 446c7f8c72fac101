# A confirmed rollback could override servers that commit beyond a partition

The restart model found the race of two administrators; `core/rollback-overrides-partitioned-majority` needs only one.

**Cause.** A rollback needed over half of the stores, and a commit only two witnesses. From five stores on, these need not meet.

| Option | Verdict |
|---|---|
| A leader acknowledges only while half of all stores have heard from it within 40 s | Stops the commits that survive a large outage, and makes durability depend on time |
| A rollback also needs two witnesses of its own log | That log is old, and may name other witnesses |
| Each store keeps the witnesses with its position. A rollback must be accepted by two of each set in the latest record among those that accept it | Chosen. The old witnesses record each change, so the latest record cannot be outdated |

The design missed two things. The leader's cached sets lag its log, so a record could have the position of a change and the witnesses from before it; the leader now names the sets from the moment that it proposes them.
And a rollback's own record would have hidden the latest witnesses from a second attempt, so they have their own position, which a rollback leaves alone.

**Tests.** The scenario; `rollback_is_refused_while_other_servers_reach_two_witnesses`; `rollback_continues_when_lost_witnesses_start_on_empty_disks`.
The witness model checks the rule in each state, and rejects three mutations. It counts only the stores of the latest record's sets toward the majority, while the servers count any that answer.

**Cost.** Up to six store ids in each record, and no further write. If two witnesses are lost, a rollback waits until one starts on an empty directory. The rule needs cluster version 6.

**Remaining.** A rollback resets the witnesses to the first placement group, and the old ones do not record that. Until the other stores have heard from the new leader, which takes 0.5 s, a partition can hide its witnesses from a second rollback.
Closing that would make the first commits after a rollback wait for half of the stores, or need the coordinator to apply its log. Neither was tried.
