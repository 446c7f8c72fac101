# A leader to which no store could connect kept leading

A tester (a model) found it with `consensus/leader-without-store-reports-keeps-leading`. The stores freed nothing, filled up, and every commit hung.

**Cause.** The leader compared only the stores that each server can connect to.

**Fix.** From two leases into its term, it does not count a store that has accepted two probes in a row and does not report.

**Test.** The script. **Cost.** If the stores can connect to no server, the leadership moves about every two leases.
