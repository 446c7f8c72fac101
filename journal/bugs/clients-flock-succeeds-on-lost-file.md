# `flock` and `close` succeeded on a file whose creation was lost

A tester, a model, found it with `clients/flock-succeeds-on-lost-file`. A fence discarded a new lock file, another node created the same name, and both then held an exclusive `flock`.

A handle recorded its writes but not its file's creation, and neither lock calls nor `close` load the inode.

The creating handle now records that transaction. After each fence, a handle's first lock call also loads the inode, which covers other handles and files that another client deleted meanwhile.
The script and `lock_fails_on_a_file_whose_creation_was_lost` show it. The cost is that one load.
