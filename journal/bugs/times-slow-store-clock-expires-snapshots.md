# One slow clock and a store's outage made a schedule delete its snapshots

A tester (a model) found it with `times/slow-store-clock-expires-snapshots`, in [the first fix of a fast clock](times-one-hosts-clock-moves-file-times-for-good.md). No release had it.

**Cause.** With two of three stores reporting, the reference time was the slower one's, 30 days back. A schedule took that for a corrected clock and was due at once, and again when the third store returned.

**Fix.** A tie moves the reference time in neither direction. A schedule believes in a correction only if the leader's clock and the stores' both show it, which also covers a leader whose own clock is behind.

**Test.** The scenario. **Cost.** A new leader that meets such a tie counts from the last commit's time, so file times and schedules can lag by the preceding idle period until a third store reports.
