# Replayed appends exceeded the quota of a project that had got the file meanwhile

Script: `history/replayed-append-exceeds-quota`. Found by a tester (a model).

**How it shows.** A project with a limit of 100 kB held 3 MB.

**Cause.** Every replayed operation was exempt, since the fenced registration's credit covers it. That credit is only for the ids that the file had then.

**Fix.** An append that is repeated at a new end takes credit for each id that the logged inode lacks, and is dropped if that is refused.

**Test.** The script.

**Cost.** One request for such an id.
