# After a discard, removing one name deleted a file that had another

The manual described it, and a developer (a model) wrote `operator/removal-after-discard-deletes-linked-file`. At 978bb0fa none of its four files is left with a readable path.

**Cause.** A discard takes back some items of a change and keeps later ones. That left link counts below the number of names, directories with two names, names without an inode, directories with entries and no inode, and cycles.

**Fix.** The second pass of `fsck` returns all entries of each such inode, and `discard-lost-metadata` repairs them:

| Inode | Repair |
|---|---|
| A file | Its link count becomes the number of its entries |
| A directory | It keeps one entry that is not below it, preferably in its parent. Without one it goes to `lost+found` |
| Missing, with entries of its own | It is created again, for root alone |
| Missing otherwise | Its names are removed |

Keeping the entry that matches the parent pointer was the first idea. That entry can be below the directory, if its old parent was later moved into it, and the other one is then the only path.

**Cost.** None outside the command. The second pass now examines about 500,000 inodes instead of 256 buckets, so a repair needs fewer checks.
