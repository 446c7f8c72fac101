# When a leader that cannot reach the stores steps down

The leader writes the splices, so merging stops if it cannot reach a majority of a placement group. Store reports tell it that
stores are silent, but not whether they are down or it is cut off from them. The options were compared on paper.

| Option | Result |
|---|---|
| Step down after a timeout | Stores that are down cause an election at every timeout, and each election costs a lock recovery |
| The same, with a backoff or a replicated count of attempts | Still one election for each server, and a partition that starts during the backoff is not handled |
| **Ask the other voters which stores they can connect to** | Chosen. The leader steps down only if one of them can write to more groups |

The probe runs only while reports are missing from a majority of some group. The leader probes after the others, so a store that
starts between the probes causes no election. Raft, not the leader, chooses the successor, so it can take several elections to reach the
server that has a route. `leader_that_cannot_reach_the_stores_steps_down` and `stopped_stores_cause_no_election` cover both cases.
