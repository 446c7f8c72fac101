# The overwrite guard refuses files that another node created after the fence

Open. Found by a tester (a model) with `clients/overwrite-guard-refuses-newer-files`, which is an expected failure.

After a fence has discarded a change, overwriting such a file fails with `EIO` for a minute. The guard exempts only the files that this mount's own opens have created.

No fix was tried. An inode stores no creation time, and a recent ctime does not show that a file is new. Exempting an old file by mistake could destroy the input of a lost output.
