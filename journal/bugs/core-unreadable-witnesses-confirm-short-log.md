# Stores with unreadable positions confirmed logs with unreadable ends

Script: `core/unreadable-witnesses-confirm-short-log`. A tester (a model) found it in the fix of [damaged disks](../damaged-disks.md): 49 of 200 synced files were lost silently. Before that fix, the same errors emptied the servers.

**Cause.** That fix let an unreadable end shorten a log, and relied on the witnesses to object. But a store with an unreadable `log-position` answered as an empty one, and three empty witnesses confirm any log.
Both are the pages that each disk wrote last, so one fault hides both.

**Fix.** Such a store refuses the servers' queries, and shows its position only to a leader that already serves. It reads the file again meanwhile. No message changes, so it also works before a finalization.

**Tests.** The script, `stores_with_unreadable_positions_confirm_no_log`, and `one_unreadable_position_prevents_no_restart_and_is_replaced`.

**Cost.** After a restart of most servers, lasting errors in that file on two witnesses need an operator, who removes it.
