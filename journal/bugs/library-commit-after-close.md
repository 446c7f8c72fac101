# The library's `commit` succeeded after `close`

A tester, a model, reported it without a script. `close` promises that later operations fail with `ENOTCONN`. A commit with nothing to write never checked the client's life cycle.

It now fails once the client is closed. A commit that overlaps `close` still shares its outcome. `commit_after_close_fails` shows it.
