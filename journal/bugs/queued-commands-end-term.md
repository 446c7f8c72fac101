# Several large commit records together ended a term

A model found it by reading. A leader stepped down with over 128 MiB of queued commands, and the clients would send the same records to its successor.

**Fix.** The limit applies to each command. Append requests have their own size limit, and a leader that commits nothing [steps down anyway](consensus-leader-without-commits-keeps-leading.md).

**Test.** `large_commands_that_wait_together_do_not_end_the_term`. **Cost.** Only the clients' unanswered requests bound the queue's memory.
