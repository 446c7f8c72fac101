# A network outage of 15 s made half of the mounts drop calls

A tester (a model) found it on 600 mounts, and reduced it to `scale/switch-outage-loses-completed-calls`. A rack that was cut off for 25 s lost work on 149 of 150.

**Cause.** The leader fenced each awaited client 11 s after its last renewal, even if the waiter was silent too, or had only just returned.

**Fix.** It defers the fences of clients that went silent together: [mass-outages.md](../mass-outages.md).

**Tests.** The scenario, `scale/rack-outage-loses-completed-calls`, and the unit tests of `outages.rs`. **Cost.** Four or more hosts that die together block their files for 60 s instead of 11, and half of all hosts for up to 180 s.
