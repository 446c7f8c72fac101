# Another node's exchange with a directory without submounts detached a submount

A tester (a model) found it with `names/remote-exchange-detaches-submount`. While local processes read through the exchanged names, a tmpfs was detached after 7 to 34 exchanges.

**Cause.** Temporary log lines in three failed runs showed two races. In both, a revalidation of the directory without submounts fails, and another thread moves the other directory's dentry to the freed name.

| Race | Fix |
|---|---|
| The failure was an `ESTALE`, which the kernel ignores, so `repeat_ignored_restart` repeated it in the caller's next LOOKUP. That LOOKUP now revalidated the moved dentry, and the error detached its mounts (two runs, inferred from the caller's missing next line) | If the LOOKUP revalidates a dentry with submounts, the restart is cancelled and the name is looked up. That happened 22 times in 8 later runs |
| The kernel had discarded one update thread's reply, so the table recorded the moved directory as unhashed, although a second thread had moved it. The next revalidation was answered with the name's former directory (one run) | `Dentries::failed_splices` keeps the moved directory as a candidate for the name, before the former one |

A LOOKUP also chose its candidate after `restore_dentry`, which can wait. It now chooses before that.

**Wrong guess.** The report suspected that `former_directories` keeps only one directory for each location. No trace showed a needed entry being overwritten.

**Not established.** Whether the second race caused [the rare failure of `submounts_follow_a_remote_exchange`](names-getcwd-returns-temporary-name.md). That test has no concurrent reader, which the first needs.

**Tests.** The scenario, and `directory_of_a_failed_splice_precedes_the_former_directory` for the second race.

**Cost.** On a mount with submounts, a repeated restart reads the caller's stack, and the mount tables if it is a revalidation. Only root can read that stack, so the first race remains on other users' mounts.
