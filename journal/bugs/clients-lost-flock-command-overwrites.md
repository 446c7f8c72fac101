# After a fence, the command of `flock` overwrites the new holder's data

Found by a tester (a model) with `clients/lost-flock-command-overwrites`, which is also the test.

[The guard for lost locks](clients-sqlite-corrupt-after-lost-lock.md) covered only the process that requested the lock. No request shows who has inherited a descriptor. `/proc/PID/fd` shows the file, but
not whether it is the description that lost the lock or a new one.

Now, while a handle that lost a `flock` lock is open, a change fails if its caller has a descriptor of that file, and the nearest ancestor that opened or locked a locked handle of it, starting with the
caller, has the lost one. So the command of a later `flock` can write. `clients/lost-flock-shell-overwrites` tests `exec 9>lock; flock 9`, and such a later command.

Still unguarded: an orphaned descendant, the receiver of a descriptor over a socket, a process that closes a duplicate after the fence, and an inheritor's stores through mappings of other files.

Cost (not measured): while such a handle is open, each change reads `/proc` for its caller's ancestors. A descendant that has opened the file itself without locking it, or whose descriptors the mount
may not list, is refused too.

[An exact check](clients-lost-flock-other-holders-overwrite.md) has since replaced this one.
