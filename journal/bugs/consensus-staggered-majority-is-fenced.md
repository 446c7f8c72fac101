# A mount is fenced shortly before most mounts have lost the leader

Fixed by [tunnels](../tunnels.md), which replaced the transfers described here. A tester (a model) found it with `consensus/staggered-majority-is-fenced`. It remains from [the protection of a majority](consensus-twice-returning-leader-fences-most-mounts.md).

**Cause, from the code.** The leader has used its limited transfer. The first mount is a minority when its lease ends, and another waits for it.
Protecting more reporters was tried, and [kept the leadership alternating](consensus-majority-transfers-starve-all-mounts.md).

**Attempt, kept but not enough.** `handle_leadership_request` now [restarts the leases of a majority's earlier reporters](consensus-successor-tie-fences-majority.md) too. With `--stagger=0.1` the script passed 2 of 2 runs, against none before.
With its default of 0.25 leases, a first form of that change failed 9 of 10 runs, and the final one its only run. By the client's timers, a report arrives about 0.9 leases after the last renewal, so the second mount's follows the first one's fence.
Until then the leader cannot tell the second mount from a dead one.
