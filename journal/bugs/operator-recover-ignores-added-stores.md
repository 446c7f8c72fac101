# `recover` did not see stores that had been added

A tester (a model) found it: in `operator/recover-ignores-added-stores` every store ran, and `recover` said that none answered.

**Cause.** The servers asked the stores of their own `cluster.toml`. The cluster map is no alternative, since a waiting server has not applied its log.

**Fix.** A store that looks for a leader tells every server its address, and they ask those too. **Test.** The script. **Cost.** None.
