# A leader chose the wrong follower, and fenced a majority that reached the other

A tester (a model) found it with `consensus/successor-tie-fences-majority`. It was a regression of [the limit on protected majorities](consensus-majority-transfers-starve-all-mounts.md). A running mount lost an uncommitted write.

**Cause.** `handle_leadership_request` had dropped the first mount's request, while that was a minority. `choose_successor` saw only the second one's, for which two followers tied, and took the one that the first did not reach.

**Fix.** In the first 1.25 leases of a term, all clients that have reported through a follower count as its requests again once they are a majority. They all keep their leases until the transfer.

**Test.** The script. **Cost.** None measured: `consensus/majority-transfers-starve-all-mounts` passed 21 of 21 runs.
