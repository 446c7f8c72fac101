# An append ended the overwrite guard of a lost copy's input

Script and test: `clients/append-ends-overwrite-guard`. Found by a tester (a model).

**Cause.** A regression from [exempting newer files](clients-overwrite-guard-refuses-newer-files.md) by their ctime, which an append raises too.

**Fix.** The atime must be later than the fence as well. Reads do not update it, so it is the creation time unless a program sets it. Files that the mount has created itself are exempt by number again.

**Cost.** Another node's new file with an old atime, as from `cp -p`, is refused for a minute. [`touch`](clients-touch-ends-overwrite-guard.md) has its own entry.
