# A store that missed a restore spread wrong blocks

A tester (a model) found it with `operator/store-missed-restore-loses-new-files`. It is now detected but not repaired: see [the full account](operator-server-missed-restore-replaces-log.md).
