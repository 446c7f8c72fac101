# A store that `cluster up` added gave no capacity

Script: `operator/cluster-up-added-store-adds-no-capacity`. Found by a tester (a model).

**How it showed.** The fourth store held all 256 placement groups.

**Cause.** It got a new random loopback address, which placement took for a second host.

**Fix.** It gets a free port on the first store's address.

**Test.** The script.

**Cost.** None.
