# A capacity lowered at the upgrade was accepted without room for writes

A model noted it in [the first fix](operator-capacity-unchecked-at-upgrade.md). Without a `capacity` file, a store that has an empty zone but no room looks like one that has filled up.

**Fix.** Such a store asks the leader for its registered capacity before it registers. If that was higher, it exits and prints `minimum_bytes`.

**Test.** `store_without_a_capacity_file_exits_if_its_capacity_was_lowered_too_far`. **Cost.** None.
