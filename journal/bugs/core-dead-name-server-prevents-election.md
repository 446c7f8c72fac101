# A name server that was down prevented every election

A tester (a model) found it with `core/dead-name-server-prevents-election`: with the first of two name servers down, each lookup took 5 s, and no leader was elected after a crash.

**Cause.** Each connection resolved its name within its own timeout, which is 0.9 s for a vote, and dropped the result when that expired.

**Fix.** `Resolver` runs one lookup for each name, which outlives the attempt that started it. A connection waits for it for 0.1 s, and then uses the previous addresses; so does one whose lookup fails.
Using the previous addresses at once would be cheaper, but a name that was pointed at a new machine would then reach the old one once, and that connection could last.

**Test.** The scenario. **Cost.** None for numeric addresses, or while lookups are fast. A process's first connection to each peer still waits for the resolver.
