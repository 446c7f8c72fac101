# A report of many file locks delayed a failover

A tester found it (`stress/lock-report-stalls-failover`). See [the full account](locks-many-range-locks-stall-cluster.md).
