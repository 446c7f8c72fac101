# After a lost reply, a write lock and a read lock covered the same bytes

A tester, a model, found it with `faults/interrupted-downgrade-duplicates-lock`. The leader applied a downgrade and granted a waiting reader. The reply was lost, and a signal ended the downgrade with `EINTR`.

The client treated a lost reply like a refusal. It kept the write lock and reported it on its next stream.

A request whose reply is lost is now cancelled, which leaves its owner the read lock. If it was a downgrade, it is then repeated until it is answered, whatever signals arrive.
The script and `downgrade_whose_reply_is_lost_is_not_interrupted` show it.

The cost: only a fatal signal ends such a call during an outage. If it also extends the range, and the repetition meets a conflict there, it fails with `EIO`, since `EAGAIN` would imply the write lock.
