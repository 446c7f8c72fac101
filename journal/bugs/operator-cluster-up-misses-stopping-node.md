# `cluster up` did not restart a node that was still stopping

A tester (a model) showed it with `operator/cluster-up-misses-stopping-node`, which is also its test.

It checked each process once, and recognized only SIGKILL. It now watches the running processes until the cluster answers, and restarts each that exits.
A stopping node can still answer, so a pending SIGTERM or SIGINT, or the node's `stopping` log record, counts too. That record now has the process id.
