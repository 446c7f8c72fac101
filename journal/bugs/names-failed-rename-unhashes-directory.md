# A rename that failed with `ENOENT` broke `getcwd` in its target

A tester (a model) showed it with `names/failed-rename-unhashes-directory`, which is also its test.

Another node removed the source between the kernel's lookup and its RENAME. After `ENOENT` the kernel invalidates both dentries, and detaches the mounts below them.

If one of the directories still exists, a RENAME or RMDIR now restarts the system call instead. The kernel does that once, and the retry can lose the race too. It then fails
with `ENOTEMPTY` if its target has entries, as every directory above a mount point does. In one run, 88 of 474 renames did. Otherwise it gets `ENOENT`, and the mount restores the dentries.
