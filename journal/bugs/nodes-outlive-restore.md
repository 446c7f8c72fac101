# Workers, shard servers and writers that ran through a restore acted on the restored cluster

A model found these by reading. A restore of every disk issues attempt, segment and shard server ids again.

| Node | Effect | Fix | Test |
|---|---|---|---|
| Worker | Its result was accepted for another attempt with the same id | Reports carry the generation's nonce | `report_from_before_a_restore_is_obsolete_although_its_attempt_id_is_reused` |
| Client or worker that reaches only the stores | It wrote blocks under ids that are issued again | A store accepts writes and fetches only with the nonce of its generation | `client_that_reaches_only_the_stores_after_a_restore_writes_no_block` |
| Shard server | It kept its id and its state, and built views from abandoned entries | A new generation moves the shards to its leader and removes every shard server before it serves | `shard_server_discards_the_commands_that_a_restore_lost` |

**Cost.** After any restart of most servers, each shard server copies the state again, and a store takes writes only once it and the leader have compared their records.
