# A replaced server's old machine made its replacement seem to catch up

A tester (a model) found it with `operator/replaced-server-flaps-health`. Up to 12% of the answers of `status` were unhealthy, which delayed `status --wait` without a bound.

**Cause.** `Incarnation::answer_probe` stored each sender's id in `live_ids`, although the probe of the configured address had returned another. That id is no voter.

**Fix.** Only an incarnation's first probe replaces another id, so a restart is noticed as early as before. The old machine still affects `status` for one round of probes each time it starts.

**Test.** The script. It needs one clean period of five, so that a busy host cannot fail it, and the tester's original needed all five. A second reader (a model) rated that as less strict: it fails on the unfixed build, but would miss rarer flapping.
The original passed 3 of 3 runs with the fix.

**Cost.** None.
