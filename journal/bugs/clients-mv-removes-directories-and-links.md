# After a fence, `mv` still removed empty directories, FIFOs and second links

Script and test: `clients/mv-removes-directories-and-links`. Found by a tester (a model).

**Cause.** Beyond its first removal, [the process was refused](clients-mv-removes-sources-of-lost-copies.md) only the inodes that it had read, and each only once.

**Fix.** It is refused every removal for a minute, like other processes, unless it repeats the refused one or has been refused a rename. **Cost.** More errors for one loss.
