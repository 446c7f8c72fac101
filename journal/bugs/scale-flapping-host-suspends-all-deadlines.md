# Two flapping mounts suspended every client's deadline

A tester (a model) found it with `scale/flapping-host-suspends-all-deadlines`, in [the first deferral of fences](../mass-outages.md). No release had it. While two mounts were silent for 7 s in every 20,
a third one without stores was never fenced, and its waiters hung.

**Cause.** Each return from a silence of half a lease restarted all deadlines for 11 s, although nobody had waited longer than usual.

**Fix.** Other clients' deadlines stop only for a client whose lease has expired while its fence was deferred.

**Tests.** The scenario, and `silence_within_the_lease_extends_no_wait`.

**What remains.** Clients that keep losing the network together for over 11 s, with under 19 s between those outages, still suspend the deadlines for as long as that lasts.
