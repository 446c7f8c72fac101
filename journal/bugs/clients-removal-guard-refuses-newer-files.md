# The removal guard refused files that the mount had created after the fence

Script and test: `clients/removal-guard-refuses-newer-files`. Found by a developer (a model) who looked for repeated errors that protect nothing. Every job of the node failed to remove its temporary files for a minute.

**Cause.** Only the overwrite guard exempted such files, although no lost change can be derived from them.

**Fix.** Their `unlink` succeeds, unless it is the next of a thread that lost a change. Their renames stay guarded, since one can publish a reference to a lost file, [as `git` does](clients-git-corrupt-after-fence.md). **Cost.** None.
