# A user in a rootless container could not change its own files on overlayfs

**Closed, and its scenario removed:** its trigger or guarantee ended with [one kind of mount](../one-kind-of-mount.md).

Script: `names/rootless-overlay-eperm`. Found by a tester (a model).

`chmod` and `utime` failed at b1c06c7 too. `touch` and copy-up were regressions from [the checks inside each operation](names-old-owner-sets-acl.md).

**Cause.** overlayfs sends its requests with the mounter's credentials, which `/proc` does not show. The repeated check assumed no capabilities, and overruled the kernel's correct result.

**Fix.** A request whose uid is root in the thread's user namespace, or owns that namespace, is treated like root's on the inodes that the namespace maps. That uid can obtain those capabilities at any time. An open that no kernel has checked still uses the thread's own.

Letting the kernel's result stand whenever its copy of the owner seems current was rejected: the table of those copies is bounded, and an evicted inode would reopen `names/old-owner-sets-acl`.

**Test.** The script. **Cost.** One `ioctl` for each repeated check of a user other than root.
