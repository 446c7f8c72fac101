# Another node's close deleted a removed file that a fenced node had open

A tester (a model) found it with `fences/last-close-deletes-fenced-nodes-removed-file`, in 3 of 3 runs.

**Cause.** The pause after a fence covered only sweeps. The client that had removed the name deleted the file at its own last close.

**Fix.** If another client can have had the file open, that deletion asks the leader for the [fenced clients' holdings](../fenced-holdings.md), like a sweep.

**Test.** The script. **Cost.** Two requests to the leader for such a file, in the background. None for a file that only one client has locked since its removal.
