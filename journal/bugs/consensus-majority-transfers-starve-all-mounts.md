# Mounts that each reached another server kept the leadership alternating

A tester (a model) found it with `consensus/majority-transfers-starve-all-mounts`, in [the protection of a majority](consensus-twice-returning-leader-fences-most-mounts.md): 17 transfers in 20 leases, against 4 or 5.

**Cause.** The leader kept the leases of any majority of reporters, although no server could serve them all. **Fix.** It does so only if that majority reaches the successor. **Test.** The script. **Cost.** None.
