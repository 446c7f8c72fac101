# A store on a full disk did not start after the upgrade

A tester (a model) found it, with a script that needs the previous release. Each store exited with `No space left on device`, so nothing could be read or drained.

**Cause.** The upgrade replaced `identity` by a new file.

**Fix.** It overwrites the file's one sector.

**Test.** `store_on_a_full_disk_is_upgraded`. **Cost.** None.
