# Reads of a fenced node's old files made it drop unseen changes

Script: `limits/reads-during-fence-drop-unseen-changes`. Found by a tester (a model).

**How it shows.** After another node had read 3,000 committed files, the replay dropped a removal and a marker that nobody had seen.

**Cause.** A shard forgot all ranges of a client in a partition after 1,024 conflicting grants.

**Fix.** The limit is now on memory: 65,536 ranges in each partition.

**Test.** The script.

**Cost.** For up to 180 s, readers of a killed node's files get small grants however many they read.
