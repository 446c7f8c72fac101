# `F_GETLK` reported part of a lock

A tester, a model, found it with `locks/getlk-reports-unmerged-range`. After write locks on bytes 0-9, 10-29 and 12-13, `F_OFD_GETLK` reported 10 bytes instead of 30.

`AdvisoryAction::apply_to` split locks and never merged them. It now merges the adjacent locks of one owner and type, on the leader and in the client's copy.

The script and `adjacent_locks_of_one_owner_and_type_are_merged` show it. A lock call makes one more pass over its client's locks.
