# One hung disk on the leader stopped the cluster

A tester (a model) found it: `consensus/hung-log-disk-stops-cluster` freezes the disk that has the leader's data directory and its standard error.

**Cause.** Logging was a blocking write, also under the state lock. Raft's thread kept sending heartbeats, so nobody else was elected.

**Fix.** A server writes its log on a thread of its own. A caller waits up to 50 ms for its line, and after that lines are only queued, up to 16 MiB. A plain queue was
rejected, since a crash would lose the events that the history checker reads.

**Test.** The script, and `blocked_output_blocks_no_caller_and_dropped_lines_are_counted`. **Cost.** Two thread switches for each line. Lines beyond the queue are dropped and counted.
