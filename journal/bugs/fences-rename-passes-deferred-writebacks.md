# After a fence, a rename did not wait for its file's writebacks

Script: `fences/rename-passes-deferred-writebacks`. Found by a tester (a model) by reading.

**How it shows.** A commit could have the new name without the data.

**Cause.** The mount waited for a file's deferred writebacks only if the file still had pages, and a fence drops them.

**Fix.** It always waits for them.

**Test.** The script, whose rename starts during the cut. Before the fix, 66 of 128 MiB were committed with the name. A first version renamed after the rejoin, and passed without the fix.
