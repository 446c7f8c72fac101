# setxattr left the ctime, so an incremental backup omitted the file

Found by a tester, a model. The test is the scenario `names/setxattr-keeps-ctime`.

**Cause.** Commit a9a349c dropped the update when it moved the storing of an xattr into a function that ACLs share.

**Fix.** `set_xattr` sets the ctime again.
