# A fence undid an acknowledged SQLite transaction

Script and test: `clients/sqlite-loses-transaction-in-fence`. A tester (a model) saw 3 of 1,507 transactions lost.

With `synchronous=FULL`, SQLite commits by unlinking its journal, and does not sync the directory. A fence brought the journal back, and the next reader rolled the transaction back.

**Fix.** A removal or rename [commits before its reply](../synchronous-commits.md) if its process has requested an `fcntl` lock on a file that it still has open.

**Cost.** One more commit for each such call.
