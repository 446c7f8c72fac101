# A second pause during a rejoin lost an open removed file

A tester (a model) found it with `fences/pause-at-rejoin-loses-removed-file`, in 4 of 4 runs.

**Cause.** The new registration cut the protection to one lease, although the client had not reported its open files yet.

**Fix.** The [holdings](../fenced-holdings.md) move to the new id, and end when the client reports that it has locked its open files again. **Test.** The script. **Cost.** One Raft entry for each rejoin.
