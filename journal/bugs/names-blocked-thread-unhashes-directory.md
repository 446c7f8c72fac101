# A remote `chmod` unhashed a directory if a local thread was blocked elsewhere

A tester (a model) showed it with `names/blocked-thread-unhashes-directory`, which is also its test.

The mount could not confirm that the thread had applied a reply with a TTL, and fell back to `inval_entry`, which breaks `getcwd` and detaches mounts.
Names and attributes no longer have a TTL, so that fallback is gone. See [the account of that change](names-changing-mount-answers-from-cache.md).
