# Racing exchanges of a file with a directory fail with `ESTALE`

Open. A model found it while testing the fix of `history/racing-renames-both-succeed`. In `names/exchange-of-file-and-directory-estale`, three mounts exchange the same two names
without a pause. 6 of 402 calls failed. With two files, none of 1,681 did.

**Probable cause,** not confirmed: the mount returns `ESTALE` to restart a rename whose names have changed since their lookups, and the kernel restarts a call only once. No fix was attempted.
