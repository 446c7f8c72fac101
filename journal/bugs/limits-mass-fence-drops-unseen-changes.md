# When over 32 mounts were fenced together, most dropped unseen changes

Script: `limits/mass-fence-drops-unseen-changes`. Found by a tester (a model).

**How it shows.** 29 of 48 mounts dropped a removal and a marker that nobody had seen.

**Cause.** Each grant visited every fenced client of its partition, so a partition kept 32. Each returning client took an entry in every partition.

**Fix.** The ranges are in the same kind of table as the held locks, by key, so neither a grant's cost nor a limit depends on the number of clients.

**Test.** The script.

**Cost.** Not measured with thousands of clients.
