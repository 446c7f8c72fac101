# A user removed another user's file from a sticky directory

Found by a tester, a model. The test is the scenario `names/sticky-race-user-namespace`.

**Cause.** The kernel checked the user's own file, and another node then gave the name to the victim's. The library refused, but the mount repeated the removal as root for any thread with `CAP_FOWNER`, which `unshare` gives to every user.

**Fix.** The repetition is deleted. See [the checks inside each operation](names-old-owner-sets-acl.md).
