# `getcwd` returns a temporary name during another node's exchange

Open. A tester (a model) found it with `names/getcwd-returns-temporary-name`. While another node repeatedly exchanged two directories that contain mounts,
735 of 7,371 calls returned a 256-byte name that never existed. Without submounts, none did.

**Cause.** It is a regression of [the fix that keeps submounts](names-remote-rename-detaches-mounts.md). FUSE has no notification that exchanges two dentries, so `move_to_temporary_name`
moves one aside. `getcwd` reads dentries without a request, so the mount cannot delay it.

**Not reverted,** because the exchange would then detach the mounts permanently, and later writes would go to the directories that they covered. The wrong name is transient and can name no other file.

**Not tried.** Moving aside the directory that contains no working directory, which does not help if both contain one.
