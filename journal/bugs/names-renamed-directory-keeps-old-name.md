# Before Linux 6.14, a renamed directory kept its old name

Script and test: `names/renamed-directory-keeps-old-name`, in the guest with Linux 6.1. A one-node prototype had shown the mechanism.

**Cause.** `fuse_dentry_revalidate` had no argument with the walk's name, and sent the dentry's. A walk finds the dentry under the old name, another thread's lookup moves it, and the LOOKUP then confirms the new name.
A rename returns only after the dentry has moved, so this is wrong only for a caller that has learned the new name otherwise, as from a listing.

**Fix.** A walk first checks the parent's permissions. For a directory with submounts, that GETATTR already waited until the dentry had moved. It now does so for every directory, which also removes a scan of all mount tables from it.

| Build and kernel | Readers | Old names |
|---|---|---|
| 0a3338e, 6.1 | 6, on any core | 0 in 331 renames. The wrong guess was that this would suffice |
| 0a3338e, 6.1 | 12, on one core | 51 in 205; 16 in 100 |
| 0a3338e, 7.3 | The same | 0 in 100 |
| Fixed, 6.1 | The same | 0, 0 and 3 in 100. In three longer runs that were cut short, one rename had 6 |

The first version waited for a notification even if the rename had failed because this node had removed the directory. A test of that race then took 91 s instead of 14.

**Still open.** The wait ends after an eighth of a lease, for all walks at once. Those 6 calls had waited 0.8 to 1.1 s, in an emulated guest on a busy host, which fits that. A longer wait was not tried:
it would also delay walks after the death of a renamer.

A rename on the reader's own node moves the dentry when its caller next runs. If that is later than another node's listing, the first walk could meet the same race. Every fourth rename of the test is local.
