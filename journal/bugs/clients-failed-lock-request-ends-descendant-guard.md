# A failed lock request ended the guard of a lock holder's child

Script and test: `clients/failed-lock-request-ends-descendant-guard`. Found by a tester (a model).

**Cause.** [That guard](clients-lost-lock-child-overwrites.md) took any requested lock for a new one. **Fix.** Only a grant since the last fence counts. **Cost.** None.
