# A capacity that was lowered at the upgrade was not checked, and blocked every commit

A tester (a model) found it with `operator/capacity-unchecked-at-upgrade`. Earlier versions wrote no `capacity` file, and without it the check was off.

**Fix.** Without an intact file, a capacity that leaves no empty zone is refused with `minimum_bytes`. A store that filled up at its capacity always has one, so it still starts.

A lowered capacity that leaves an empty zone but no room for writes [is checked with the leader](operator-capacity-lowered-at-upgrade.md).

**Tests.** The script, and `lowered_capacity_is_refused_without_a_capacity_file_and_an_unchanged_one_is_not`. **Cost.** None.
