# fgetxattr returned an old ACL after a remote change and its commit

Found by a tester, a model. The test is the scenario `history/fgetxattr-returns-old-acl`.

The cause and the fix are in [names-getxattr-returns-old-acl.md](names-getxattr-returns-old-acl.md).
