# A waiting lock upgrade succeeded after a fence had ended its read lock

A tester, a model, found it with `clients/lock-upgrade-succeeds-after-fence`. The process then overwrote another node's synced update with what it had read under the lost lock.

Each lock call checked its handle only before it waited, and the client repeats a request under its new id.

All four lock calls now check the handle again before they return. A lock that was granted to a failed handle is released. The script and
`upgrade_or_unlock_fails_if_a_fence_ends_its_lock_meanwhile` show it. There is no cost without a fence.
