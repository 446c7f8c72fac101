# Unreachable shard hosts delayed locks and fences for too long

A model found both while fixing [the wait without a limit](locks-two-unreachable-hosts-block-forever.md).

**With several such hosts, a request waited 0.6 leases instead of 0.5.** The client pinged the others one period after the first, and so reported them a period later. It now reports them together, after three periods without an answer.
On an overloaded host, `locks/two-unreachable-hosts-block-forever` took 6.1 and 6.5 s before, and 5.1 and 5.7 s after, including the move of the shards.
`several_unreachable_hosts_delay_a_lock_request_no_longer_than_one` asserts the limit in simulated time, but also passes without the change.

**Every complaint restarted the deadlines of all clients** (from reading). A complaint about a slow host has no effect once a third of the hosts are excluded, and is repeated, so a stuck client was never fenced.
Only a host's first complaint now restarts all deadlines, and later ones only their sender's. Test: `complaints_that_exclude_no_host_count_as_the_first_only_once`, a unit test. It was not reproduced on a cluster.

**Cost.** None.
