# rename(x, x) left a live directory empty on one mount

Found by a tester, a model. The test is the scenario `names/rename-to-same-name-hides-entries`.

**Cause.** Another node exchanged the name between the kernel's two lookups, so the kernel sent RENAME. That succeeded without effect, and the kernel marked the second directory as replaced.

**Fix.** A RENAME of a name to itself restarts the call with `ESTALE` if the kernel has a directory there.
