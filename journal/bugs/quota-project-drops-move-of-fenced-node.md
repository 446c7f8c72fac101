# `quota set --path` dropped a fenced node's move

It was a known issue without a test. A reviewer (a model) proposed the fix, and saw that the command also gave a returned client only half a lease for its replay.

**Cause.** The command waited for the silent clients of the status, which only the fencing leader knows, and only for 180 s.

**Fix.** It waits for every replicated process that is fenced or has not reported the end of its rejoin. That wait [had been rejected](../replay-and-projects.md), because a crashed node would block the command.
It now ends when [that host mounts again](fences-rebooted-host-stays-missing-in-snapshots.md), and the command names the client and the eviction.

**Tests.** `project_change_waits_through_a_failover_until_the_fenced_client_is_evicted`, and `creation_of_a_project_waits_for_the_replay_of_a_silent_client`, which had required the loss after 18 leases.

**Cost.** A client that never returns blocks the creation and removal of projects until its eviction.
