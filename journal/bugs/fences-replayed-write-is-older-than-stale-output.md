# A replayed write was older than the output that another node had built from the old contents

Script: `fences/replayed-write-is-older-than-stale-output`. Found by a tester (a model).

**How it shows.** After a clean replay the source had new contents and times from before the fence, so `make` never rebuilt the output.

**Cause.** The replay always wrote the logged times.

**Fix.** It now asks the shards which of its written locks another client has had, and gives [those changes](../replay-rules.md#times) the current time. `change_that_another_client_has_missed_is_later_than_its_output` also covers a rename, a directory and a chosen mtime.

**Test.** The script.

**Cost.** A program on the fenced node can see such a file's times change. After a failover or a second fence that holds for every replayed change.
